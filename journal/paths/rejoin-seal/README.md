# The rejoin model, with seals and floors

[The extended model](../rejoin-extended/README.md), plus rules 6 to 9 of `io.kestrel.consensus.rejoin`. A process can now restart with its seal, and a node can
leave for another machine and return to the first, whose disk and seal are as it left them. That return counts as one of the M bad disks. `./run.sh` repeats every
search in about twenty minutes; `results.txt` has its output, with a trace for each removed rule.

## Without each rule

Three voters. Every one of these commits two different entries at one index, or applies one.

| Rule | Found by |
|---|---|
| A seal counts only if the disk is no older | random walks |
| An unconfirmed process leaves no seal | random walks |
| A seal expires when the log shows a later start without it | random walks |
| A sealed process must be on the roster | random walks |
| A candidate checks its own seal too | a script |
| A start with an expired seal expires the node's other seals | a script |
| A seal's point moves only while its process is confirmed | a script |
| A laggard promises a floor, and does not merely report its term | random walks |
| The floor is stored | random walks |
| A node does not stand while its log is below its floor | random walks |
| A laggard counts only once its barrier has committed | random walks |
| It then takes the barrier as its floor | a script |

One rule could not be shown to be needed: that a floor raises the node's term. 250,000 walks without it lost nothing, probably because a plain majority holds
every committed entry and knows its term. It is kept as slack.

## With every rule

One leader a term, later leaders hold every committed entry, no index has two values, and no stale read finishes. These searches let an entry commit on promises
alone, with no majority of copies, which allows more than the store does.

| Voters | Terms / entries a term / log | Result |
|---|---|---|
| 3, with seals and floors, no reads | 2 / 1 / 2 | exhaustive, 23M states |
| 3, with seals and one node that has two machines, no floors or reads | 2 / 1 / 2 | exhaustive, 136M states |
| 3 with M = 1 and 0; 4; 5 with M = 1 and 2; 3 → 4 → 3 and 3 → 4 → 5; most with second machines | 5 / 6 / 9 | 1,000,000 walks of 160 steps each |

Two larger searches overflowed a table of 268M states, having found nothing: floors together with a second machine, and two entries a term. So the exhaustive bounds
are small, and smaller than the scripted cases need.

## A restart within the process

With `resumes=1`, a laggard that has heard of its barrier may [restart and go on counting](../../seal-and-floor.md#a-restart-after-a-copy), with a new boot id and only the term that
its disk shows. Meanwhile its log may grow by committed entries, changes of membership among them, or be cut anywhere by damage, which does not count among the M bad disks.

| Without this condition, an entry is lost | Found by |
|---|---|
| It has heard of its barrier | random walks |
| Its floor covers whatever its log has lost | random walks |
| Its disk still has its vote | random walks |
| Its disk still has its floor | random walks |
| It keeps no seal | a script, in which the seal is out of sight at the restart (`hides=1`) |

Nothing was lost in 1,000,000 walks for each of six clusters: 3 voters with and without second machines, 5 with M = 1 and 2, 3 → 4 → 3 and 3 → 4 → 5. Nor in an exhaustive search of 3 voters
with the bounds 2 / 1 / 2, which has 32M states. These searches hide no seal, and let a laggard resume even if it keeps one, which allows more than the store does.
They were made when only a laggard whose floor covered its log could resume. The last searches of `who-counts.sh` let any do so whose log is whole.

## Old disks with seals, frozen processes and sole voters

`./who-counts.sh` runs the searches for [who may vote](../../who-may-vote.md#evidence) in a few minutes, and `who-counts.txt` has its output. The other recorded searches
were made before empty disks were added to the discount, which changes only those with five voters and M = 1.
The three searches with `unaware=1`, in which seals know of no commit, were added later, and follow those in that file. Then come those of a voter that is left alone, and of restarts.

## Later voters

`./later-voters.sh` runs the searches for [rule 12](../../bugs/old-disks-revive-earlier-voters.md), and `later-voters.txt` has its output. With `later=1`, bad disks are
counted among the voters of the day, and retired nodes may be emptied at will. A command line names the voters at its process's start. Each node that it names answers
with the earliest log that it has had since, and nobody calls unasked. A walk begins with one leader that makes the changes while some nodes stop hearing it, and with a few bad disks.

| Without this rule | An entry is lost with the voters |
|---|---|
| A node in doubt waits for the added nodes on its command line | ABC, ABCD, ABCDE; and ABC, ABCD, ABD |
| [Only one voter is a founder that has returned](../../bugs/removed-founder-is-refused.md), once there have been four nodes | ABCDE, ABCD, ABC, ABCD, ABCDE |
| Beside it, enough of the others hold the last change before the next | ABCD, ABC, ABCD, ABD; and ABC, ABCD, ABD, ABCD, ACD |

With all three, nothing was lost in 200,000 walks for each of those, for six more in which one founder of a larger cluster returns, for four in which one of three founders
returns, and for three longer replacements. The last four lines of output are from before the last two rules took this form, which allow no more in those searches. A log has nine entries, so
there are at most four changes. These searches have no second machines, frozen processes or seals that prove a disk old, and no command line is out of date.

## Three to five voters

`./three-to-five.sh` runs the searches for [the limits that replaced those rules](../../three-to-five-voters.md), in about ten minutes on two cores, and
`three-to-five.txt` has its output. With `limits=1` no node waits for another or reads its command line. With `earlier=N`, an earlier release makes the first N changes
with no limits, and the operator then adopts every disk that is not an old copy, however far behind it is.

## Spares

`./spares.sh` runs the searches for [spares](../../spares.md), and `spares.txt` has its output for 20,000 walks each. With `spares=1`, a node that founded nothing may at
any time, also after it has voted or left, get any committed log with no vote and the mark of lost data. That covers the swap itself, and a disk that goes back to before it.

**Not checked here:** JRaft, timers, `vouch`, the seal's file, and whether the cluster makes progress.
