# Full links unseated sound leaders (partly fixed)

**Found by** [an independent check of the second voter's questions](questions-on-narrow-links.md), with `limit-full-links-unseat-sound-leaders`.

**How it showed.** With 10 Mbit/s for each voter and 300 clients of 4 kB, leaders gave way because nothing had committed for 0.9 s.

**Causes.** Questions carried whole appends, which took most of the link. Without them the log filled it, and leaders still gave way. A trace of
the acknowledgements showed why. One follower was 2 to 8 s behind, and its connection kept the leader's queue full. The other's, on which commits
depended, then moved nothing for up to 3 s. The likely reason is that TCP, once its own machine has dropped its packets, tries again only after
pauses that double. No packets were captured to confirm that.

**Fix.** `BareGroup` leaves data and metadata out of a question. It copies every other field, so the layout is the old one, and `e82adefd` reads it.
A connection for entries that has waited 25 to 50 ms for an answer is pinged at each tick, since a write makes TCP try again.

Each figure is the new terms of one run of 40 s. Up to four runs shared four cores of a busy machine, whose TCP used BBR.

| Build | The script | 600 clients, heaps of 2 GiB | 4 kB of tags and no data |
|---|---|---|---|
| No data in questions | 2 | | |
| That, and [batches of a quarter of a second's commits](../paths/question-window/batch-limit.patch) | 1, 0, 2, 1, 1, 1 | 1 | 4, 3 |
| That, with batches a third as large | 0, 4, 0 | 3 | |
| No data, and pings on every lane | 0, 0, 0, 0 | | |
| **No data, and pings for entries** | 0, 0 | 4 | 2 |
| That, and the first limit on batches | 1 | 2, 1 | |

The script's runs in the two rows with pings and no limit made 10,400 to 12,800 commits, which is about all that the link can carry.

**Wrong guesses.** That the questions were the whole cause. Then that one large batch hid the progress: limiting batches gained nothing that these runs
show, so it was left out. The earlier trial's window on questions probably helped by keeping the link from filling at all.

**What remains.** A heavier crowd, or appends that are mostly tags, still cause elections, and the last row shows that the script can too. A ping cannot
be written while the socket's buffer is full, and does little where the queue is on another machine. Nothing bounds what a follower that is behind has in
flight, up to 32 messages.

**Later.** The [rebuilt path](../bundles.md) at first sent whole appends to a witness, and the script's commits halved, with 1 new term, or 10 with 600 clients. A trace of that build showed 35 kB taking 0.7 s, and
batches of 369 and 556 kB on their way to both followers at once. So the witness's question lost its data, and the limit on batches was taken in (`BatchLimit`). Those two were not measured apart.
[A window for each follower](../paths/question-window/follower-windows.patch) was built too: while commits are slow, one that is behind has no more bytes on their way than committed in the last 250 ms.
Three runs shared five cores at a time.

| New terms | The script | 600 clients | 900 clients | 4 kB of tags |
|---|---|---|---|---|
| Before the rebuilt path | 0 | 1 | | 3 |
| **With both changes** | 0, 0, 0 | 1, 1, 0 | 1, 1, 1 | 5, 1, 3 |
| And the window | 0, 0, 0 | 0, 0, 0 | 1, 1, 1 | 1, 3, 2 |

The window mostly kept the slower follower nearer, for about a tenth fewer commits. That is too little for a second queue in Raft's sending, so it was left out; its unit test was never run.
Tags must go to the witness, and no window on entries holds those back. What is left to try is that a leader counts bytes that a follower has received as progress.

**Test.** `ConfirmerTest.aQuestionLeavesOutTheEventsData` and `StalledEntriesTest` were seen to fail. `BatchLimitTest` has the limit alone. `BareGroupTest` compares the bytes with those of a
group that never had data. `UnfitLeaderTest` and `ConfirmerTest` now make their questions large with tags.
