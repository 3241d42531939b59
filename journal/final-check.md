# The final check, on separate machines

Someone who wrote none of the code recorded what clients sent and got back while machines failed, and judged that record
against [each promise](../docs/guarantees.md#the-promises). This entry lists every run, with those that were lost.
[Another](final-check-one-machine.md) has the rounds on one machine, and [Verification](../docs/verification.md) sums
both up.

## The builds

Fixes landed while the check ran, so it covers several builds.

| Build | What it adds to the one before |
|---|---|
| `accf1590`, `4771204d` | These came before the last fixes, and served to rehearse the plans. |
| `84173cb4` | A voter still counts after it has restarted itself to use copied segments. |
| `eac213b6` | A correction to the seal of such a voter |
| `9503fa16` | A voter lets only a few read replicas copy at once, and the scrubber hurries more. |
| `775dcce4` | The last build. HTTP has more event loops, and a small batch may overfill the window. |

## How the runs were judged

Each voter had a virtual machine of 8 cores, and `torture --connect` had another. Nodes ran with segments of 4 MiB,
compressed them at once, and archived to an S3 server with a checkpoint every two minutes. Only the run at 120,000 a
second had the default sizes. No run used TLS.

A power loss dropped what the kernel had not synced. It kept the machine's memory, so the seal was removed by hand
wherever a reboot was meant. Old copies of a disk were put back in place, so that only the seal could tell.

`--connect` cannot know when a node started, froze or exited, or when a majority was healthy or absent. A script logged
those times and added them to the history, so promises 7, 8 and 12 and `NO_CRASHES` were judged too. The checker itself
was unchanged. It judged promise 12 only while the script had seen a majority ready and left it alone.

"Restored" means that a new cluster was restored from the archive after the run, and that its export and its rules were
the old cluster's, byte for byte.

| Plan | Faults |
|---|---|
| Power | The leader loses power, then all voters, then a minority. The leader is cut off wholly, and in each direction. Beside a dead minority a follower is killed and the leader is stopped. All lose power, one never returns, and `vouch --all` ends the wait. The leader's packets are delayed by 300 ms, and its disk is held to 10 operations a second. |
| Disks | A minority is cut off and lags. Another loses power, is wiped or rolled back, with its seals or without, and is left alone with the laggards for 20 s. Nothing may commit meanwhile. In some episodes it restarts once more while it is cut off. |
| Random | Every 15 s a minority, mostly with the leader, is killed, stopped, frozen, rebooted, wiped or rolled back, or has a bit of an old segment flipped. One time in seven a majority is frozen or killed instead. The draws depend on the clock, so a seed does not replay them. |
| Copy | Every 30 s a minority is wiped, and the leader is killed for 10 s while the wiped voters copy files. |
| Upgrade | Voters move from `c71b6844` one by one. While builds are mixed, all lose power, the leader is cut off in three ways, an old and a new voter are wiped, and one voter goes back to the old build and forward again. |
| Control | One episode of Disks with no seal, under `--rollback-tolerance 0`. It must fail. |

## The runs

| Plan | Build | Voters | Rate | Seed | Committed | Verdict |
|---|---|--:|--:|--:|--:|---|
| Power, Disks and Random, for 10 minutes | `accf1590` | 3 and a replica | 3,500 | 100501 | 1,829,320 | Passed, and restored |
| Control | `4771204d` | 3 | 10,000 | 100502 | 349,050 | Failed, as it must: `DURABLE` 18,734 times, among others |
| Upgrade | to `4771204d` | 3 and a replica | 5,000 | 100503 | 1,462,571 | Passed, and restored |
| From `4f49d9d`, one by one | to `4771204d` | 3 | 5,000 | 100504 | 305,755 | Passed, but [commits stopped](#upgrading-from-4f49d9d) |
| From `4f49d9d`, with a full stop | to `4771204d` | 3 | 5,000 | 100506 | 205,285 | Passed |
| Clients and a view, one episode of Disks | `4771204d` | 3 | | 100505 | 54,113 calls | Passed |
| Power and Random | `84173cb4` | 3 | 10,000 | 143605832 | 3,581,703 | Passed, and restored |
| Disks and Random | `84173cb4` | 3 | 10,000 | 632847289 | 3,374,604 | Passed, and restored |
| The hour, first attempt | `84173cb4` | 5 | 600 | 740877318 | | [Broken off](#the-first-attempt-at-the-hour) after 15 minutes, and judged only in part |
| Part of Power | `eac213b6` | 3 | 120,000 | 886008526 | | **Not judged.** The clients' machine was lost with the record. |
| Upgrade, then clients and a view | to `9503fa16` | 3 | 5,000 | 808055884, 605435145 | | **Void.** A mistake in the plan left the first cluster unfounded, and both loads then wrote to the second. |
| Upgrade | to `9503fa16` | 3 | 5,000 | 808055884 | | **Not judged.** The clients' machine was removed before its verdict had been read. |
| Upgrade | to `9503fa16` | 3 | 5,000 | 808055884 | 1,484,854 | Passed, and restored |
| Clients and a view | `775dcce4` | 3 | | 605435145 | 159,809 calls | Passed |
| Part of Power | `775dcce4` | 3 | 120,000 | 886008526 | 19,636,406 | Passed |
| The hour, first part | `eac213b6` | 5 | 1,000 | 343672896 | 2,007,209 | Passed, and restored |
| The hour, second part | `eac213b6` | 5 | 1,000 | 786938847 | | **[Some calls did not settle.](#calls-that-did-not-settle)** Restored. The full verdict was not finished. |

No run was repeated because a promise was broken. The scripts were changed three times on the way: for a machine that
stood in for a lost one, to correct the mistake above, and to aim the kill of the Copy plan at the end of the copy.

At 120,000 a second on `775dcce4`, the run started 87% of its errands. After all three machines had lost power, it was
back above 100,000 a second within about 15 s. On `eac213b6` the same plan had started 63%, and had stayed under 40,000
for 45 s after that power loss. Those two runs had different machines for their clients, so they are no fair comparison.

The control ran only on `4771204d`, and Copy only with five voters.

## The hour

One cluster of five voters on `eac213b6` was founded at minute 0, and was never founded or restored again. Its load was
recorded in two parts.

| Minutes | What happened |
|---|---|
| 0 to 6 | Power |
| 6 to 11 | The provider took a voter's machine away for good. The other four went on, and an empty machine took its name. |
| 11 to 14 | Random |
| 14 to 23 | Four episodes of Disks, then Copy |
| 24 to 37 | Power without the slow leader, then Random |
| 37 to 43 | No load, while the first part's logs were read from every node. Two episodes of Disks fell into this time. |
| 43 to 52 | Power, with some of Random |
| 52 to 55 | The provider took another voter's machine, and an empty one took its name. |
| 55 to 60 | Copy |

In the first part nodes were started 106 times, 52 of them with no seal. Disks were wiped 34 times and rolled back 12
times, and five bits were flipped. All five nodes then served the same 4,065,451 events, and the archive restored them.
There were 16 spans with a healthy majority, and in none did commits pause for over a second.

When two voters were wiped and the leader was killed during their copy, the other two elected a leader at once. Commits
then waited for the copies, for 13 s in the episode that was read, and the status said so. That is one of
[the known waits](../docs/guarantees.md#where-the-cluster-waits).

So the cluster lived for an hour, but it was under load for 54 minutes of it, and that load was light.

### Calls that did not settle

When the second load ended, some conditional appends got no final answer in the 90 s allowed, which breaks
`EVERY_CALL_SETTLES`. Each was sent again about every 2 s, through several nodes and protocols, and was answered Refused
or Unknown because its deadline had passed. All five voters were ready when asked a few minutes later. The four calls that
were read each had several clauses or query items, and three showed an `after` near position 5,810,000, which is about
two minutes before the end. So they probably date from the last episodes of Copy. The cause is not known, and the run was
not repeated.

The checker had not finished when this was written. A script found each of 912,534 acknowledged keys of that part at its
positions. All five voters agreed on the hash of 5,933,372 events, and the archive restored them.

### The first attempt at the hour

The provider took a machine away for good in the fifteenth minute, at the worst moment. It was the leader's, in an
episode of Disks, and the only other two voters with the latest 3,516 events had just been rolled back. So three disks of
five had lost data, which is beyond what promise 1 covers. **The cluster did what promise 10 says: it stopped, and each
status said that no safe command would end the wait.** It committed nothing in the next five minutes, through two more
episodes.

The checker needs the final log from a node, so it could not judge this record. The archive had all 1,016,228 events,
though. A cluster was restored from it, and each of the 530,240 acknowledged keys in the record was at its positions.

## The other clients, and a view

Both Python APIs and the TypeScript client ran side by side for 150 s on `775dcce4`. They bought seats, drew numbers with
`decide`, appended with deadlines from 20 ms, resent or abandoned what was Unknown, read and subscribed. The leader lost
power, then all did, and an episode of Disks and some of Random followed. Three instances of a view followed the log into
PostgreSQL, with no unique key to hide a repeat. Seven times one was killed, four times one froze, and twice the database
crashed.

A script judged the calls against the log of 175,322 events, and found nothing wrong. No seat was sold twice, no number
was skipped, and every event had one acknowledged owner. All 90 Unknowns settled. The view had each event once and in its
tag's order, and `await` was right each of 1,349 times. No bug was planted to show that this script can fail.

## Upgrading from `4f49d9d`

Promise 14 starts with the next release, and [the guide](../docs/operations.md#from-older-releases) asks for a full
stop. Both ways were tried, with the clients and the checker of `4f49d9d`.

- **One by one,** the first new voter could not talk to the old ones and was never ready. From the second restart to the
  third, 21 s, nothing committed. Then all three went on by themselves, and nothing was lost. Meanwhile the status said
  that the other voters could not be reached, and did not name the version as the cause.
- **With a full stop,** commits resumed by themselves. One old node exited with code 70 as it stopped, from a bug that
  `0caaa21c` has since fixed.

## Also seen

- Once, for 0.3 s after a polite restart, another voter's status said that the node had restarted with no valid seal. It
  then counted without any command, so only the message was wrong.
- The checker's time grows faster than its record, because it merges lists for every count. That is why the hour ran at
  a low rate.
