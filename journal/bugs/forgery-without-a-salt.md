# The fault run's forgeries had no salt

**How it showed.** An independent check ran `./kestrel torture --nodes 3 --seed 590101`. After 301 s it printed nothing for five
minutes, while its main thread sealed batches in `Forgery.altered`.

**Cause.** A forged batch must be as long as the real one, and up to 2,047 changes of its data are tried for that. Since format 6
the real batch has 16 bytes of salt. The forger sealed without one, so every search ran to its end, for each batch of a segment or a
forked log. What it then planted had another layout, and gave itself away, so the fault had also become weaker. `ForgeryTest` sealed
its real batches without a salt too. The store was not at fault.

**Fix.** The forgery keeps the real batch's salt, which `Batch.salt` gives.

**Test.** `ForgeryTest` now seals as a leader does, and at format 6 too. Both of its tests failed without the fix.

`HealingTest` has a forger of its own, `Vandal`, whose shorter batches moved the ends of segments, so two tests failed. It now salts, and
asserts that each length is the real one.
