# A replaced process that never stopped still voted

Part of [one design](../who-may-vote.md).

## How it showed

A voter's machine hung, and the node was started on another with an empty disk. A sale committed on that and a second
voter. The first machine woke, and formed a second majority with the third voter.

## Cause

An unsealed start expired only seals. A running process that was confirmed or vouched for counted for ever.

## Fix

Each trusted process says since which entry it is trusted. Each node keeps every node's last unsealed barrier with its
boot ids, in the checkpoint too. A process is superseded if that barrier is later and lacks its boot id. It then counts
as unconfirmed, and only on the roster. When it stores such a barrier, it first drops its seal, and then starts again
with a new boot id. A leader that meets one writes such a barrier anew, in case the first was cut from the log.

## Test

`ReplacedProcessTest`, `SupersededProcessTest`, `CheckpointTest`, a scenario of `LostSaleScenariosTest`, and
`RandomFaultsTest.norWhenReplacedProcessesWakeOrEmptyDisksJoinOldOnes`.

## Cost

The checkpoint has a versioned section at its end, which `a69ddc4f` ignores. No message changes its layout: the field
that named a seal's point is now filled in for every trusted process. A process of `a69ddc4f` leaves it empty, and is
judged as before.

## Review

Two ways remained in which a replaced process counted. The model had neither, so the code now does what the model
checks.

- **A vouched process took each peer's first word on its node's starts as covered, even if that was its replacement's.**
  An operator's word now covers only what the process had heard before.
  `LostSaleScenariosTest.aProcessThatWasVouchedForAndThenReplacedMakesNoSecondMajority` lost a sale before. The cost: if
  a voter that starts later knows of a run which the vouched node's log lacks, that node must be vouched for again. The
  test of the old rule in `SupersededProcessTest` was replaced by one of the new.

- **A second barrier that named the old process undid its replacement's.** An unsealed start now also keeps, for each
  process that it names, the node's last start that did not. That is in the checkpoint's last section, now of version 2.
  `SupersededProcessTest.aSecondBarrierThatNamesItDoesNotUndoThatInWhateverOrderTheyAreRead` failed before, and
  `CopiedLogTest` expects the added field.

`HistoryTest.aFollowerOnAnotherForkAcknowledgesNothingThatItDoesNotStore` makes its fork by vouching for an old disk
before its peer runs, which no longer works. It now vouches until there is a leader. Its assertions are unchanged.

`RandomFaults` draws the same numbers and allows the same faults unless it is told to replace machines, so its earlier
runs are as strict.

A second review, by reading, found no way in which these rules lose an entry. `HistoryTest` makes the same fork and
asserts the same. `SupersededProcessTest` and `CopiedLogTest` compare whole values, as before, and the simulation's
`Disk` and `NodeProcess` do what `Seal.bind` and `Sealer.start` do. All are as strict. `EarlyVouchTest` shows on JRaft
that a second vouch ends the wait. The operations guide said to vouch "once", and now says when to repeat it.

The status then called that disk old, and named only `--accept-loss`. It now names `member vouch NODE`, if that would end
the wait. A replaced process that wakes, and an old disk, look the same to it, so it says that too.
`EarlyVouchTest` failed before.

A third review, by reading, found nothing in that advice. `EarlyVouchTest` plays the same case, and now requires the command.
