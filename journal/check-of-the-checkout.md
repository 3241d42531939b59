# The independent check of the checkout, consumers, scopes, small replicas and promotion

This check, by none of the authors, added rows P178 to P194 to [the promises](../lab/blackbox/PROMISES.md). They come from the contract, the documents and
`store.proto`. The code was read only to plant bugs.

**No run that was judged lost an acknowledged append or gave a wrong answer. One cluster lived through a full hour of faults.**
The hour and one upgrade were SLOW. Three runs failed to heal in time on shared cores, and one of those could not be judged.

## What was added

*The checkout* is an option of the load, so the schedules from before keep their load and limits. Its clients overdraw cards, aim payments at the moment of their
hold's expiry, and give deadlines of a few milliseconds. Workers of three consumers die, wake late, and use receipts twice or after giving them back. A scoped token tries
ten ways out of its scope. E1 to E5 and L2 are new schedules.

**Doctored records.** Each new complaint of `check_checkout.py` about these promises has a forgery. The checker caught 32 of 33 in the second trial's record.
The last could not be forged there, since no sum had passed 64 bits. The load now begins with large amounts, and it was caught in the last E5's record.

**Planted bugs.** Three went into one build of `76da2615`, which ran F2x3 with the checkout, seed 80314, for 16,375 calls. Each drew its own complaints, and there were no others.

| Bug | Complaints |
|---|---|
| `Slice.addAmount` adds 0, so the leader overlooks the newest amounts | 7 of `P178 overdrawn`, 4 of `P29`, 13 of `P30 false decline` |
| `FollowUpMessage.afterMillis` is 20 ms short | 42 of `P181 a follow-up is early` |
| `FollowUpMessage.writeCondition` tolerates one match | 97 of `P183` |

## The runs

Each had three voters and three cores, where the check asks for four. "Load" is the machine's, on 32 cores, near the start and the end.
In the first trial the JIT compilers of nodes that kept restarting took about half of the processor time, and a start took 25 s. So all runs but those marked "C2"
had `-XX:TieredStopAtLevel=1`. They say nothing about code that only C2 makes.

| Run | Commit | Seed | With | Load | Calls | Healed in, s | Verdict |
|---|---|---|---|---|---|---|---|
| L2, a trial | `76da2615` | 80311 | C2 | 61, 140 | | 32 | Stopped, not judged (1) |
| L2, a trial of 139 s | `76da2615` | 80311 | | 140, 113 | 44,776 | 12 | **VIOLATION**, by the checker's mistake (2) |
| U1 | `76da2615` | 80312 | rush, C2 | 97, 71 | 64,936 | over 90 | **VIOLATION** (3) |
| X3 | `76da2615` | 80313 | checkout, C2 | 71, 118 | 45,232 | over 90 | **VIOLATION** (4) |
| XV | `76da2615` | 80313 | checkout, C2 | 118 | | | Stopped before any node had started |
| U1 | `01c5ebd4` | 80312 | rush | 117, 159 | 422,923 | 32 | **SLOW**: 4 late appends, the worst 3.9 s |
| E4 | `01c5ebd4` | 80314 | | 159, 184 | 54,222 | 14 | **VIOLATION**, by the checker's mistakes (5) |
| E5 | `01c5ebd4` | 80314 | | 192, 228 | 52,462 | 22 | ok |
| E3 | `01c5ebd4` | 80314 | | 228, 187 | 87,653 | 41 | ok |
| E2 | `01c5ebd4` | 80314 | | 187 | 43,736 | 1 | ok |
| XV | `01c5ebd4` | 80313 | checkout | 187, 115 | 149,229 | 17 | ok |
| X3 | `01c5ebd4` | 80313 | checkout | 115 | 67,272 | 17 | ok |
| D4 | `01c5ebd4` | 80313 | checkout | 115, 97 | 54,532 | 36 | ok |
| XF | `01c5ebd4` | 80313 | checkout | 97, 115 | | never | **VIOLATION**, stopped and not judged (6) |
| L2, [the hour](#the-hour) | `01c5ebd4` | 80360 | | 80, 144 | 1,281,649 | 36 | **SLOW**: 24 late appends, the worst 5.0 s |
| E5 | `7aa19acb` | 91502 | | 115, 111 | 75,393 | 48 | ok |
| E1 | `7aa19acb` | 91502 | | 111, 83 | 168,542 | 23 | ok |
| E4 | `7aa19acb` | 91502 | | 83, 56 | 52,498 | 12 | ok |
| X3 | `7aa19acb` | 91502 | | 56 | | | Stopped as it began, for lack of time |

1. The recorder gave three kinds of Declined another shape over gRPC than over HTTP.
2. `P178`, 5 times. The new fold judged a balance after each event, but the contract counts an append as a whole. Judged after each append, the same record has no complaint.
3. `P18`, `P72`, and 799 late appends. Other tests' clusters and a build shared its cores. The replica had not started after 90 s, and a backup by `2f8ca06c` ran out of time. No answer was wrong.
4. `P18`, and 307 late appends, on the same shared cores. A follower that restarted on a full disk took 58 s to start, and was ready 92 s after it had room. No answer was wrong.
5. `P149`: the checker had guessed that a promotion is not `sameCluster`, against `histories.md`. `P58`: it asked the archive restored after a promotion both to have the cluster's history and
   another. With both mended, the same record has one complaint: 18 follow-ups were pending at the promotion, and the schedule asks for 20. E4's checkout was tripled, and the 20 stayed.
6. `P18`, on cores shared with two builds and other tests. A voter rebooted beside an emptied one, so the cluster rightly waited for a vouch. `member vouch` ran for 38 s and said
   **"No node answers", of a node that had been up for 28 s.** The schedule does not repeat the command, so the wait went on, and no node gave its log. The cause was not traced.

Nothing in the store was changed for notes 3, 4 and 6. The second U1 and X3 had a later commit, less company on their cores and no C2, so they do not cancel those failures.

## The hour

L2 ran for 3,680 s of faults, on three voters and a small replica, with TLS, scoped tokens, an archive and the checkout. It made 700 random moves, some of which mend links,
16 power losses on all voters and 60 faults of the leader. That came to 469 starts, 357 power cuts of a node, 218 terms with a leader, and 14 waits for a vouch beside an empty disk.

- All four nodes and the restored archive gave the same 224,398 events. `kestrel verify` passed, and every call settled.
- 2,888 overdrafts were declined. 11,681 follow-ups committed, 3,898 were dropped and 846 declined, as every node's status also said. 1,459 were cancelled within 20 ms of falling due.
- 5,173 messages were worked off by an append, each once. 926 stale receipts were declined, and 8,641 calls beyond a scope forbidden.
- **`P41`: 24 appends were answered over a second late.** All went over HTTP to a voter 14 to 34 s after its process had started. The cores were 97% busy over the hour.
- The load was light: 140,417 new commits, or 38 a second. Most sends were Refused, since nodes were so often down or starting. The longest pause was 48 s, and none that the check limits to 2 s was longer.

Its record has 475 MB, and took under two minutes to judge. L1x5, with five voters, has still not been completed.

## Left open

- Only the rows with `7aa19acb` ran after the reviews' fixes. Full disks and changes of members were not repeated there, and no run covers a later commit.
- No run had five voters. Not run: U2, D7, failed syncs, damage to voters' files, and the A, B, C, G, H, I, K, M, N, O and Y schedules.
- No promotion lost an append, no parked message was replayed, no clock stepped and no token had a rate. `PROMISES.md` lists the rest.

## Changes to checks from before

- An event's digest covers its amounts, and the final logs are compared with their amounts and writers.
- `P58` and `P149` take a promotion for a cause of a new history. They are unchanged for runs without one.
- A B schedule again needs 100 trusted findings, newest matches and events from blocks, as a review asked. Files of summaries stay at 20, which is looser than the first draft.
- The mends in notes 2 and 5 have had no review of their own.
