# Three to five voters

**Problem.** On `2f8ca06c`, [disks of an earlier membership elected a leader](bugs/earlier-voters-elect-a-leader.md), and a seat was sold twice. One faulty node of three
was enough. Three rules (10 to 12 of that build) had each narrowed it: a sole voter listened for a second, an unsealed node awaited whatever its `--voters` named, and
founders could return only one at a time. They depended on timing and on a command line that nobody checked, and they made voters wait for spares.
[The earlier entry](who-may-vote.md#what-no-rule-can-fix) called the rest unfixable. It had shown only that the *old disk* cannot know. The *leader* can.

## The design

[The rules](../server/consensus/WHO-MAY-VOTE.md) are now eleven. Three went, with five classes, and two came. Neither new one has a timer or a message of its own.

An old log is safe if no more of *its* voters' disks are old than *its* minority. So empty disks must add nothing, since retired machines are emptied without limit,
and the tolerance must never rise past what old logs allow for. Going from one old disk to two is the only rise that is left, and it has a rule.

## Options

| Question | Option | Result |
|---|---|---|
| Growth to five | The joint entry needs all four acknowledgements, under every leader | Not built. Raft cannot take a joint entry back, so a voter that fell silent just then would stop all commits, and "calling it off" would need a truncation that later leaders respect. |
| | **All four store a barrier first, and then the joint entry is an ordinary one** | Chosen. A later leader finds a joint entry only if the condition was met. The last four need no rule of their own: three of them store the joint entry, and two old disks need all four votes. |
| A folder of an earlier release | Only the *candidate* is restricted: its log needs trusted votes | Landed first, and wrong. See below. |
| | **It neither votes nor stands until trusted or adopted** | Chosen |
| | It counts as having lost data | No new field, but every message and the vouch would call a whole disk lost. |
| When it is adopted | Only once the cluster's format is 4, so that no old leader can follow | Landed first. A power cut in a trial upgrade would then have needed an operator, and schedule U2 says that it does not. |
| | **When a leader confirms it** | Chosen. What is left: a node of the earlier release that leads afterwards can still make a forbidden change. An upgraded node does not forward one to it. |
| Where that is noted | A file of its own | It would outlast a return to the earlier release, and bless that release's snapshots. |
| | The checkpoints | Silent on the way back, but a sole voter that lost both would need an operator. |
| | **Another mark in `log/owner`** | It travels with the log. The earlier release takes it for damage, once, and so erases it. |
| The one-off command | `member vouch` | It begins a new history, which stops old clients, for what is only an upgrade. |
| | A flag of `kestrel node` | It would stay in the unit file, and bless every later snapshot. |
| | **`member adopt FOLDER`,** which leaves a request for the node | The node's own checks of a foreign log come first, and it may be running. |
| The old folder after growth by a restore | Demand a new cluster name | An operator who keeps the name is not stopped. |
| | **Refuse a folder of one or two voters beside a `--voters` that names others** | Chosen |
| `member replace` | Add, then remove | Makes six. Remove, then add, makes two. |
| | **One joint change,** as a call of its own | An earlier node would have ignored a new field of `AddVoter`, and added. |

## A wrong guess

The danger is an old *log* being elected, so it seemed enough to restrict the candidate, with no change to any message. The simulation lost a sale at seed 159. An earlier
release grows three voters to five while n2 is down. n1 and n3 go back. The status asks for adoption, and the operator adopts n2 alone, truthfully: it is the very disk
that n2 last ran on. The two old disks then elect it. The operator's word was about one disk, and had been taken for one about the membership.

## Evidence

| Without | [The model](paths/rejoin-seal/README.md#three-to-five-voters) loses an entry after | `OldMembershipsTest` loses a sale at seed |
|---|---|---|
| The least of three | 3 walks from one voter, 207 from two | 110 |
| The most of five | 9,340 | 13 |
| All four for a fifth | 9,904 | 71 |
| Ignoring empty disks | 1,295 | 0 |
| Adoption | 3 | 27 |
| Adoption of voters, and not only of candidates | 9,904 | 159, with an earlier mix of changes |
| Counting a retired disk as old among five (an assumption) | 4,341 | 257 |

With every rule, the model lost nothing in 50,000 walks for each of 16 searches, some with second machines and some with an earlier release's changes. Its log has nine
entries, so there are at most four changes. The simulation runs the real core through up to seven, and lost nothing in 3,000 seeds; the suite runs 400.
Neither reuses an id, so neither shows that rule to be needed. It is there because the first disk of a reused id would be an old one for ever.

## What it costs

- A power cut that also empties a disk of three, or cuts entries from one, now needs a vouch. Before, the empty disk's vote completed the quorum.
- A cluster of one or two grows only with a stop, and a new history.
- A dead voter of three can be replaced, and no longer removed.
- The first start after an upgrade needs one command on each voter, if too few have their seals.
- In return, no unsealed start listens for a second, and no spare or stale `--voters` holds up an election.
