# The rejoin model, extended

[The first model](../spikes/rejoin/README.md) checked five rules for a fixed membership and at most M bad disks.
This one adds the rest of what the store relies on. `./run.sh` repeats every search in a few minutes;
`results.txt` has its output, with a shortest-found trace for each removed rule.

## What is assumed

At any moment, either at most M voters are bad (rolled back or wiped, and not yet confirmed again), or every bad
one is marked as having lost data. In the second case there may be any number of them.

## The rules that were added, and what happens without each

| Rule | Without it | Found by |
|---|---|---|
| The discount is M, or the number of marked nodes among the replies if that is larger | Two wiped nodes and a stale one lose an entry | random walks |
| The mark survives a restart | The same, after one restart | random walks |
| A fresh read's round is discounted like a vote | A stale read | random walks |
| A fresh read counts only the roster | A stale read, with 5 voters | a script |
| A node that was told to take over is discounted like any candidate | An entry is lost | random walks |
| During a change of membership the old voters are discounted too | An entry is lost | a script |
| During a change a read asks the old voters too (JRaft's own does not) | A stale read | random walks |
| A term is stored only with a vote, so a restart must also take it from the log | An entry is lost, with M = 0 | random walks |

The two rules about changes were shown with two voters swapped at once. The store changes one at a time, where they may
well be redundant; it keeps them as slack. A million walks missed the two scripted cases, which says how much weight
random walks can bear.

`Founding.java` is a separate, exhaustive model of three nodes under any mix of `init`, crashes and wipes (12,246 states).
No wiped node passes for whole, no two histories have founders at once, and without wipes a founding can always be finished.

| Rule | Without it |
|---|---|
| Every voter pledges, not only a majority | A founding that cannot end with every voter whole |
| Only a node that pledged to a history joins it as whole | A wiped node passes for whole |
| Pledges come before anyone takes the history up | A wiped node passes for whole |
| One fixed voter leads every founding | Two histories |

## With every rule

One leader a term, later leaders hold every committed entry, no index has two values, and no stale read finishes.

| Voters | Terms / entries a term / log | Result |
|---|---|---|
| 3 | 2 / 2 / 3 | exhaustive, 27M states |
| 3 with M = 1 and 0; 5 with M = 1 and 2 | 5 / 6 / 9 | 200,000 walks of 160 steps each |
| 3 → 4 → 3, 3 → 4 → 5, and two of 3 swapped | 5 / 6 / 9 | the same |

## A limit that it found

A disk rolled back to a time when the cluster was smaller brings the smaller membership back with it. A founder restored to
when it was the only voter elects itself (`voters=A,AB,ABC`). No rule inside the cluster can help, since that node asks nobody.
So M is that of the smallest membership that a restored disk could remember. A wiped disk is not affected.

**Not checked here:** JRaft itself, timers, `vouch`, heartbeats, and the holding of replies. `SimulationTest` in the `consensus` module
runs the real rule classes under a small Raft with a fixed membership, and has the last three.
