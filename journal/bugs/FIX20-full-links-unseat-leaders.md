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
flight, up to 32 messages. The next thing to try is a window for each follower in `RaftSender`, which holds committed entries back while commits wait.

**Test.** `ConfirmerTest.aQuestionLeavesOutTheEventsData` and `StalledEntriesTest` were seen to fail. `BareGroupTest` compares the bytes with those of a
group that never had data. `UnfitLeaderTest` and `ConfirmerTest` now make their questions large with tags.
