# Garbage, and a crowd with keys

**The problem.** At full size an append allocates 20,753 bytes, against a target of 8,000, and the aged log's crowd is 50,000 whole appends. **Both stay nearly as they were.**

The figures are from five cores of a busy virtual machine, and are no benchmark results.

## Where the nodes' bytes come from

This is an allocation profile of three voters, in `history --aged --scale 0.15` on a model of 4 million events. Far more of its appends had a witness than the 8% at full size.

| Share, % | | Why it is still there |
|--:|---|---|
| 11 | The batch: plain, packed, and on each follower both again | Kept for readers, and until the commit |
| 8 | A bundle, written and read | Lending a connection's buffer would help only where frames are not compressed, which is on one machine. |
| 8 | A client's message, and each append's copy out of a long one | An append stays in its array until it is in the log. |
| 3 | The leader's copy of each append | Without it, one append that waits for its turn would hold a whole bundle that nobody is charged for. |
| 4 | Layouts | |
| 7 | Witnesses' questions | Halved, below |
| 6 | Scrapes of the metrics, at several MB each | The library's `BufferedWriter` grows by a few characters at a time. It does not grow with the load. |
| 3 | The scrubber | It does not grow with the load. |
| 50 | The rest, in which no place has 1.5% | |

In the load's process 17% is events' data, and no other place has 2.5%. So 8,000 bytes would take pooled arrays with owners on the whole path. The collectors' threads had 1.8% of all processor time, which with their
barriers is all that this could gain.

## What changed

| Change | Its own gain |
|---|---|
| A witness's question is copied four times, not up to eight | Not measured afterwards. The copies that are gone were about 3% of that profile, and should be under 1% at full size. |
| Findings make no lists of their counts | Not measured afterwards. The lists were about 0.7%. |
| [The client borrows zstd-jni](deliveries.md#the-clients-decoder) | 27% of the time for unpacking. Taken out again, since the client alone would not gain. |

Validating and encoding were left alone. Their loops are short, and much of their time is in a string's first touch.

## A cheap "no" for a decision with a key gained nothing

[The patch](paths/keyed-refusals/abandon.patch) lets such a decision [read the spent balance](crowds.md#a-refusal-that-costs-one-read) and then abandon its key, so the "no" is final, and the append has no events and
no limits. It also gives the buyers of `storm` random keys. These runs had `--scale 0.4`, and took turns.

| All answered, s; processor time of all processes, s | Whole appends | A read and an abandon |
|---|--:|--:|
| First pair | 1.72; 7.5 | 1.71; 7.5 |
| Second pair, on a far busier machine | 2.86; 10.8 | 4.29; 14.9 |

We did not count how many took the new way. An abandon still passes every stage, has its key looked up twice and is written to the log, and its read is now a fresh one of three selections. And a repeat of the decision would
learn no reason for its "no". So it was not kept. The gain might be larger on the aged log, where a fan's counts can be cold. To be much cheaper, one request would have to close many keys, each with its reason.
