# The independent check after the fronts

Followers now resolve their own clients' appends, batches are compressed, and a filter of keys and tag summaries stand before RocksDB. This check, by none of
the authors, added rows P166 to P177 to [the promises](../lab/blackbox/PROMISES.md), and ran what twenty minutes held.

**No run lost an acknowledged append or gave a wrong answer,** and no leader found a follower's index to differ. Of 20 runs, with 2,791,739 calls, **three were SLOW.**
A trial before them failed on a threshold of this check's own.

## What was added

The leader resolves 100 appends a second from each follower again, so a light load never tests its trust. The *rush* offers each voter 480 more, in bursts. Their conditions rest on
reads of any age, so that often only old history can refuse them. It moves old balances, resends old keys of three forms, reads newest matches, and subscribes to compressed blocks.
It is an option, so the schedules from before keep their load and limits. B1 to B4 are new. Of the new forgeries in `doctor.py`, the checker caught 5 of 5; the others were not run.

## The runs

The seed was 46291. Every run but Y1 had the rush, and all had indexes small enough to flush. Each had four cores, and the machine's load was 110 to 190.
"Suite" marks those that overlapped a run of the whole test suite. X1x5 and U1x3 also shared their cores with a build.
"Trusted" counts findings that a leader took without resolving them again, in all and in the median second. "Files" are those of tag summaries that were seen, each from a flush or a merge.
The longest pause includes times without a majority. B2x3 and B3x3 ran twice because the store had changed.

| Run | Commit | Suite | Busy | Calls | Trusted | A second | Files | Pause, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| U1x3 | `9fe452db` | yes | 98% | 615,257 | 38,354 | 188 | 413 | 0.84 | **SLOW** (3) |
| B2x3 | `9fe452db` |  | 94% | 57,912 | 11,504 | 215 | 71 | 0.62 | ok |
| B3x3 | `9fe452db` |  | 95% | 168,822 | 36,840 | 244 | 235 | 0.31 | ok |
| F11x3 | `9fe452db` |  | 93% | 175,356 | 31,671 | 172 | 1,707 | 0.4 | ok |
| B4x3 | `9fe452db` |  | 96% | 122,169 | 16,041 | 104 | 149 | 9.19 | ok |
| S1x3 | `9fe452db` |  | 91% | 124,257 | 25,240 | 245 | 162 | 1.11 | ok |
| F6x3 | `9fe452db` |  | 88% | 58,877 | 7,497 | 197 | 42 | 12.45 | ok |
| B1x5 | `9fe452db` |  | 96% | 209,721 | 42,830 | 246 | 465 | 0.94 | ok |
| F14x3 | `9fe452db` |  | 97% | 139,111 | 24,488 | 184 | 278 | 0.73 | **SLOW** (1) |
| X1x5 | `9fe452db` | yes | 99% | 218,065 | 7,094 | 40 | 216 | 57.35 | **SLOW** (2) |
| F3x5 | `9fe452db` |  | 97% | 43,335 | 3,859 | 61 | 79 | 1.08 | ok |
| RLx3 | `9fe452db` |  | 80% | 77,430 | 9,592 | 118 | 60 | 2.21 | ok |
| Y1x3 | `9fe452db` | yes | 94% | 60,906 | 0 | 0 | 1,092 | 1.49 | ok |
| F2x5 | `9fe452db` | yes | 98% | 38,332 | 5,249 | 47 | 64 | 4.1 | ok (4) |
| B2x3 | `68391ecd` | yes | 96% | 57,670 | 11,815 | 221 | 69 | 0.65 | ok |
| B3x3 | `68391ecd` | yes | 99% | 190,590 | 45,806 | 285 | 266 | 0.3 | ok |
| RDx3 | `68391ecd` | yes | 98% | 199,414 | 36,390 | 189 | 1,962 | 0.37 | ok |
| B1x3 | `68391ecd` | yes | 98% | 135,967 | 31,225 | 275 | 179 | 0.25 | ok |
| B2x5 | `68391ecd` | yes | 98% | 60,757 | 7,082 | 71 | 115 | 1.18 | ok |
| F2x3 | `68391ecd` | yes | 98% | 37,791 | 7,784 | 215 | 41 | 0.66 | ok |

1. `P41`: 21 appends were over a second late, the worst 3.8 s with a deadline of 2 s. All went through one read replica, in the load's first seconds.
2. `P41`: 314 appends, the worst 4.8 s. All were sent within 45 s of five voters starting at once after a power cut.
3. `P41`: 234 appends, of which 29 had no answer when the client gave up after 5 s. 184 went through the replica in the first seconds, when every node still ran `2f8ca06c`.
   The other 50 went through two voters, 15 to 20 s after each had started.
4. **Commits paused for 4.1 s before any fault,** in seconds that no phase judges. Five new processes met the full load, and three leaders in turn handed over, since
   "appends wait and none commits". So a cluster that is merely overloaded may pass the lead around, although no successor is better off.

The first three fit the known issue about full cores, which were 100% busy under a load that is heavier than before. Their causes were not traced, nothing was fixed, and none was run again.

Three more runs, beside the suite, took earlier schedules to `68391ecd`. F6x3 and RLx3 were ok, with 51,691 and 68,967 calls. B4x3 was ok, with 121,682.

The trial was B1x3 on `d69fa20b`, with seed 31877, a rush of 360 and the suite running. Its 105,945 calls had no wrong answer, but it ended as **VIOLATION**, "the run proves nothing":
it saw 65 files of summaries, and the first draft asked for 100. While it ran, that threshold became 20, the B schedules' index memory was halved, and their rush became 480.

## Left open

- With five voters on four cores, the load fell short of what it offers. In all such runs but B1x5, the leader still resolved most appends again.
- Y1 had no rush, so Kestrel's own clients met no trusted finding.
- No schedule makes an index wrong with right checksums. So this check does not test the leader's sample, or what a wrong follower commits before it is caught.
- Read replicas, the upgrade and power loss among five voters ran only on `9fe452db`, before the reviews' fixes to the log, the key filter and the summaries.
- Not run: U2, F1, F4, F5, F9, F10, RM, R, XR, full disks, failed syncs, changes of members, and the A, C, D, O and T schedules.
- What this check added has had no review of its own.
