# K2. A last write on an unreadable sector kept the node down

## How it showed

With one bad sector at the end of its log, a node refused to start, although the other voters had those entries.

## Cause

`TailRecovery` would not cut off what it could not read, since that might be the only copy. But the log must know the
term and the chain with which it ends, and only the unreadable header had them.

## Fix

Each slot of `log/synced` now has the last entry's whole fingerprint. The log opens with that as its end, and what cannot
be read is a hole, which peers fill. The file is neither cut nor appended to: the next entry begins a new segment. If the
sector becomes readable again, its entries are back with no peer.

The slot also says whether it is exact, so that no acknowledged entry can lie beyond it. It is within the machine's boot
that wrote it, after a clean stop, and while every write syncs the mark. Then nothing counts as lost.

Three cases are left, and in each the disk does not hold what a better answer needs.

- After a power cut, the mark may lag by 250 ms. The same readable bytes result whether or not the bad sector held an
  acknowledged entry. So the node starts, but counts as having lost data until it has caught up. To assume otherwise
  could lose a sale, since one power cut can spoil that sector on a majority.
- If the mark is destroyed too, or is an earlier release's, nothing names the last entry. The node still refuses to
  start, and changes nothing. So it does in the moment in which a copied, compressed segment is last.
- A sole voter has no other copy. It starts, and treats those entries like any that are damaged on every voter.

Two siblings came out. A read of an event failed if a bad sector lay just beyond it. And entries of the last segment that
were unreadable at the start stayed so until a restart, even if the disk recovered.

## Test

`BadSectorTest`: `oneUnderTheLastWriteDoesNotKeepTheLogFromOpening`, `anyInTheLastSegmentCostNoEntry…` and
`oneUnderWritesThatTheMarkMayHaveMissedCountsAsALoss`. `SyncMarkTest` has the format. By hand, a voter of three was
killed and given a bad sector under its last write, on a real ext4. It started, repaired 8 entries and lost nothing.

## Cost

A slot grows from 12 to 72 bytes. Earlier releases read and write the first 12, and the rest then counts for nothing.
A stop takes one more sync, and the first append after it two.

## Review

Three bugs came of this fix. Each has a test in `LaggingMarkTest` that failed before.

- A passing read fault on a majority, just after a power cut, stopped the cluster as having lost data, where a restart
  used to be enough. `HiddenEnd` now keeps that verdict in memory until the log is about to be appended to, cut or
  repaired there, and so does the identity. `PassingReadFaultTest` has whole voters, and three real processes came back
  with a restart. The loss is still for good if no record of the last file can be read and the mark lies before it, or
  if a checkpoint lies beyond the mark.
- The file that is left as it is may hold more entries than its segment. Once it could be read again, and if its offset
  index was gone, the next segment was taken for [a stray](stray-segment-that-sorts-last.md), and acknowledged entries
  were set aside with no loss reported. A file that goes on from any entry of the one before, and reaches the mark, now
  stays.
- If a full disk refused the mark's first slot, the append went on, and the old slot still passed for exact. It now waits.

A fourth has [a file of its own](K2-replaced-entries-count-again.md): that file's extra entries could stand in for
those that took their places.

`aStartNeverCutsOffWhatItCannotRead` is as strict as it was: every entry must still be there once the disk recovers, and
its old refusal is now `anEndThatNoMarkDescribes…`.
