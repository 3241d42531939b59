# Salvage overlooked what healing had set aside

**Found** by reading. Entries beyond a break in the chain go to `log/damaged/`, and into no copy in `cut/`. No command could read
them, and `salvage DIR` exited with 0 without a word of them.

**Cause.** Most of those files begin in the middle of a segment, and a header's checksum covers its offset, so no scan could read them.

**Fix.** `SetAsideFile` takes the offset from the file's name. `salvage FILE` prints such a file, and `salvage DIR` names those with
a batch that neither the log nor a copy has. They are not merged into the folder's output: they may be another history's, at the same
positions.

**Test.** `SalvageTest.whatHealingHasSetAsideIsNamedAndCanBeRead`.

**Cost.** `salvage DIR` reads all of `log/damaged/`. Records between two headers that are both beyond recognition are reported as damaged,
since a client's data could pass for them.
