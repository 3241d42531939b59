# A wrong disk that had missed the verdict outranked the right ones

## How it showed

A tester of the operator's tools rolled all three disks back, let them elect a leader while the archive was away, and killed
n2 before the others found the loss. Then n1 got its right disk back. With n3 empty, damaged or dead, the accepted loss began
from n2, with 1 of 21 events. With n3's right disk back too, n2 was elected, and nothing committed.

## Cause

Only a voter with the verdict held back. With no leader it could get one only from another's intact verdict, and putting a
right disk back removes that. So n2 had listed an end that it lacked, and still ranked first by the term of its barriers.

## Fix

One rule, in `Candidacy`: **a log that lacks the archive's last entry does not stand, unless a majority lacks it too.** That
entry was committed, so no sound cluster elects such a log anyway. If a majority lacks it, a leader is needed for the verdict.

- A voter that starts neither stands nor begins a history until it has listed the archive, been shown its end, or waited
  its ten seconds. A voter that is not yet confirmed shows the others what it has listed.
- One that lacks the end asks the others for it. If it would outrank every holder, or has committed other entries than a
  holder, it takes the verdict with no leader. From there it is like one that had been up.
- That comes before a majority has its log set aside, which would leave its floor to keep the right disks from being elected.
- Before it begins a history, a log that lacks the end gives way as if it had the verdict. That covers a right disk which
  lacks the archive's very end.

Taking the verdict whenever a majority lacks the end was rejected: one empty disk, one laggard and one dead voter look the same.

## Test

In `RightDiskTest`, each fails without the fix: `aWrongDiskThatMissedTheVerdictDoesNotLeadTheRightOnes` (where n2 crashed),
`norIsALossAcceptedFromIt`, `oneRightDiskThatReachesTheArchiveGivesItTheVerdict` and `evenIfOnlyTheArchiveHasTheLastSale`.

## Cost

- While the archive is down, a voter that has just started does not stand for ten seconds. It did not serve for so long
  already, but after a cold start the election now follows that wait.
- By reasoning, one of five voters can take the verdict in a sound cluster: it has an uncommitted entry of a later term, and
  reaches only holders that lag. It counts again once it has caught up.
- A voter that no other shows the end in time, and that cannot list it, stands as before.

A second tester ran 47 rounds of faults on healthy clusters of three and five, with archives that were slow, hung or came and went, and met no false
verdict. It showed a further cost. With the archive and one voter down, a restart of the leader stops commits for 9.8 s, where it took 1 s, since
only that voter can be elected (`hang-sealed-voter-waits-to-stand` in [lab/known-bugs](../../lab/known-bugs/README.md)).

## Why a sealed voter still waits

It was proposed to exempt a sealed voter that a confirmed peer supports. By reading, that would bring this bug back, so it was not
built. Let n1 and n2 go back and elect n2 in a later term, while n3 runs on, cut off, with the right disk. Then n1 dies, n2's process
restarts, and n3 is reached again. Now n2 is sealed, since a seal says only that the disk has not gone back *again*. And n3 is
confirmed, and supports it for its term. A confirmed voter does not show what it has listed, so only the wait lets n2 list the
archive and take the verdict before it stands. As a leader, it could cut off whatever n3 does not know to be committed.

| Narrower rule | Why not |
|---|---|
| The peer's last entry has the same term | Old disks use their terms again. |
| The peer's chain is a prefix of this log's | Then a majority lacks whatever this log lacks. But a third voter may hold the archive's end, and the verdict must come first. It needs a new survey before each such election. It is the one to try. |
| A shorter wait | An archive that is merely slow would then be passed over. |
