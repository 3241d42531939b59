# Two costs of the second voter's check, on bad links (open)

**Found by** an independent check of [the leader's probes](leader-stays-whose-large-questions-hang.md). Neither loses or misjudges an append.

**A mixed cluster.** With one follower of `d09e3105`, a leader whose large packets hang pauses large appends for 2.1 to 2.3 s, six times of six, and 1.1 s once all are upgraded. By reading, that
follower owes no answer, so the leader never finds that it reaches nobody. It waits until the other counts as silent, writes alone, and only then stalls in the log.
`upgrade-sick-leader-pauses-a-mixed-cluster` in `lab/known-bugs` shows it.

**Full links.** With 10 Mbit/s for each voter and 300 clients of 4 kB, three runs had 1, 2 and 6 new terms, where `d09e3105` had none. That release made 5,181 commits against 1,781. The build before the
probes lost leaders too. `limit-full-links-unseat-sound-leaders` in `lab/known-bugs` shows it.

The questions carry whole appends, and crowd the log off the link. In each of four elections that were traced, an entry had waited 0.9 to 1.1 s in the log. Once a question is 30 ms old
it goes to both voters, so on a full link each append crosses four times, not twice. These were tried, in two runs of 20 s each on a busy machine:

| Build | New terms | Commits | Longest pause |
|---|---|---|---|
| `d09e3105` | 0, 1 | 5,722, 4,905 | 1.6 s |
| This one | 3, 1 | 2,085, 1,764 | 2.9 s |
| Only one voter is asked, for five seconds | 0, 2 | 2,118, 2,495 | 2.1 s |
| [At most 16 kB of unanswered questions](../paths/question-window/fixed-window.patch) to each voter | 0, 0 | 2,723, 2,697 | 0.4 s |

So the earlier release loses a leader now and then too, and a window ends that. But a fixed one, by arithmetic, holds voters that are 30 ms apart to about 1 MB a second. One that follows the
delay would also close where cores are short, and one that follows the log's stalls would close after the first election. Neither was built. A fix needs a window that tells a narrow link
from a slow voter, or questions without the events' data.

[What was built since](FIX20-full-links-unseat-leaders.md) leaves that data out.
