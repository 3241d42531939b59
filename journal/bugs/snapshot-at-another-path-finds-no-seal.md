# A snapshot from before a vouch found no seal at another path

## How it showed

It was what [the fix of LOSS2](LOSS2-a-start-erases-the-seal.md) had left. Such a disk counted as merely rebooted, so
three of them would sell a seat again.

## Cause

Across histories a seal spoke only for its own path, so that a vouch or a restore on a copy would not condemn the
original.

## Fix

The two can be told apart. An original still has its own seal, or was made before its copy. A snapshot has no seal, and
is never older than the folder that it was taken from. A seal of a later history speaks for any path that fails both
tests. Such a seal is only read, since its process may still run.

An independent check of the store found that the first version stopped the original of a volume's clone. The clone keeps
the times of creation, and its start spends the original's seal. That seal is therefore also kept as `*.original`.

## Test

`SealerTest.aSnapshotFromBeforeAVouchIsProvedOldAtAnotherPath` and `butAVouchOnACopySaysNothingOfTheOriginal`.

## A node that had moved

A node that moved to a copy of its folder, was vouched for there, and was then started on the original was not caught.
Those are the very steps of a drill, except that the node keeps its address, and so its clients. A seal now has that
address, and the histories from which only vouches and accepted losses lead to its own (`Succession`). At that address it
speaks for any folder of those. `SealerTest.unlessTheNodeHadMovedThereWithItsAddress` was seen to fail without it.

So a drill that vouches on copies, on the originals' machines and ports, needs a `--seal-dir` of its own.

## What is left

A node that had another address on the copy still passes for a drill: `SealerTest.orHadMovedThereAndToAnotherAddress` is
the expected failure. Copy a stopped node's folder, start it at another address, vouch, sell, stop it, and start the
original. That is a move if the clients followed, and a drill if they did not, and no file or seal says which. Weighed by argument:

| Option | Why not |
|---|---|
| Take it for a move | Every drill beside a stopped cluster would condemn the real disks, and only an accepted loss ends that. `butAVouchOnACopySaysNothingOfTheOriginal` and `norDoesOneOnACloneThatHasSpentItsSeal` forbid it. |
| Have `member vouch` ask which it is | The answer can reach the original only through a seal, so on that one machine and until it reboots. A move to a new address is nearly always one to a new machine. |
| Mark the original | The copy does not know where that is. |

An original that reaches any voter of the new history is caught. On a file system with no time of creation, an original that has lost its seal is
held up by a drill's, until that seal is removed.
