# Declined follow-ups

## The problem

A rule that came after a hold [could decline its release](bugs/FIX15-declined-follow-up-strands-its-seat.md), and the seat stayed held for good. The options below
were weighed by argument. Only the chosen ones were built.

## Settling one

| Question | Option | Verdict |
|---|---|---|
| How a retry reaches the serial step | Make it pending again | The timer would answer nobody, and the check of later events would need a stored flag |
| | A new call to the leader | A second way to forward, to admit and to confirm |
| | **An ordinary append under the follow-up's own key** | A decline leaves that key free, and no client can send it. The sequencer and the second index already let one request use a key. A dismissal abandons it. No peer message changed. |
| Later events with its tags | Look before sending | Another fan could take the seat in between |
| | **A second clause of that append** | The serial step judges it. The list is made only after a conflict. |
| What the log says | The rows alone | An export leaves out the rows of follow-ups, and an import may number events anew |
| | **A second `FollowUpEnded`, as `retried` or `dismissed`** | An import works the rows out from it. It needs format 6. |
| Those of earlier releases | Have the index make a row of each decline | Existing indexes lack them, and voters' digests would differ |
| | Leave them out | Those are the seats that are stranded now |
| | **The leader reads the log until it has listed as many as the totals count** | A log with none is not read. It also mends what a leader of `e82adefd` declines in a mixed cluster, so the rows are written at format 5 too. That release ignores them. |
| The alert | The rate of declines | It ends while the seat is still held |
| | **The most that any node counts as unsettled** | A stale node can prolong it, and cannot silence it |

## Foreseeing them

Judging each pending follow-up alone needs no memory, and misses the second of two releases on a balance of one. A total for each tag is exact, and grows with the
follow-ups. A sketch of those totals is bounded, but a seat's balance has no slack, so each collision would name an innocent one. So a first pass counts the changes,
and each further pass keeps exact totals for a share of the tags, chosen by hash. The first follow-up that is named is right for certain. A later one may be named
although an earlier one would have been declined on a tag of another share.

A page's token holds the pass and the turn. A node that has no scan at that place repeats the pass in silence, so pages can go to any node.

The guard is on the leader, since every protocol and every read replica passes there. Between its check and the serial step, a watch shows each new follow-up to the
rule, so none that lacks an amount slips in. Balances are not watched: any later append can change one, and sending the change back would starve it under load.

One node with 192 MiB of heap held two million pending releases, on four cores of a busy machine. A rule that covered none of their tags was set in 4 s. One that covered
each took 154 s to find the one release in two million that it would decline, in 32 passes. A check named 1,111,111 in 93 s. The passes fall as the heap grows.

## A wrong guess

We first kept one scan for each rule. Two checks of the same rule would then have reset each other for ever, and so would more scans than there are places. Now a scan
is found by its place, and a newcomer waits for room.
