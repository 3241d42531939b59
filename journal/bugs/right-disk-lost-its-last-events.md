# A right disk that returned lost its last events

**What happened.** Two disks of three were rolled back and went on. The third returned with sales that they lacked. If it had
rebooted just after those, Raft cut them off for good. If its own leader had the later term, healing set them aside as raw bytes,
and the status soon showed nothing.

**Cause.** Such a disk cannot be told from one with an uncommitted tail, or a fork.

**Fix.** It still gives way, but [copies the suffix first](../cut-suffixes.md), and raises an alarm if that was known to be
committed. `kestrel salvage` prints the copy.

**Tests.** In `RightDiskTest`, the two that were expected to fail now require every sale in the copy, and the alarm through a
reboot. `CutSuffixesTest` has a full disk, a failed sync and damage to the copy. `SalvageTest` takes a read replica's copy through
the metric, the command and `kestrel import`.

**A test that was wrong.** `ifItHasLostThatTooItKeepsACopyOfThemAndRaisesTheAlarm` failed once on full cores, with two copies. Both sides had begun with
one term, so Raft cut too little, and the node took the other side's sale before healing cut again. The `lost` copy had all four sales, and the second was
`kept`, since its sale came back. The test now passes over a `kept` copy of exactly that sale, and is otherwise unchanged.
