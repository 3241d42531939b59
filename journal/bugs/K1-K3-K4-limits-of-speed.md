# K1, K3, K4. Overload, crowds and scale

These are open. What was looked for here is a hang: a cluster that stays slow once its load has fallen. None was found.

## How it showed

`bench overload` reported no recovery for unary and HTTP calls within the 8 s that it watched after killing the leader.

It was run again and watched for longer, with `--scale 0.1`, one core for each node and three for the driver. Other work
shared those cores, so the figures are rough. The last two rows needed a patch to the length and rate of the last calm.

| Calls | Rush | Survivors' peak /s | Load afterwards /s | What followed the rush with the kill |
|---|---|---|---|---|
| Unary | 30 s | 17,126 | 13,999 | Normal after 4.5 s. Without a kill it took 10.5 s. |
| HTTP | 12 s | 6,532 | 6,620 | For 90 s about 7,000 committed a second, and waits stayed at up to 48 s |
| HTTP | 12 s | 7,947 | 3,774 | For 60 s about 7,000 committed a second, until the backlog was nearly gone |

Every call was answered, every audit passed, and there was one election.

## Cause

The benchmark lowers the load to half of what three nodes can do. Over HTTP that was all that two could do, so there the load
had not fallen below their capacity. The backlog waits in the driver's own pools of connections, for longer than any deadline.
The nodes work it off at about their peak rate, so it shrinks by whatever they have to spare.

It would go sooner if they refused more of it, as they do for unary calls. They refused 3,831 calls in the last run.
By reading, `LoadShedder` takes any request with fewer than 16 others behind it for a short wait, and a loop that empties its queue
on each pass always has such requests. So its rule for a standing queue seldom applies. That
[has since been confirmed and changed](K1-http-backlog-was-never-shed.md).

Full cores break other limits too. On two cores that it shared with a build, a restarted node ran for 9 s and waited 27 s for a
core, and missed the 30 s in which `torture` wants commits to resume (`--edition v5`, seed 505707266). `ShortTortureTest` has the
same limit after restarts, so it needs cores that no other cluster or build uses.

## Fix

None but that. What is left needs a faster node.

## Test

`limit-overload-ends-late`, `limit-crowd-slows-other-appends` and `limit-catching-up-slows-commits` in
[lab/known-bugs](../../lab/known-bugs/README.md) are expected to fail. On four busy cores they showed no recovery within the
time watched, and slowdowns of 2.3 and 2.7 where 2 is allowed.

Two parts have no such test, because a small run did not show them. A crowd of 5,000 was served in order in 95% of its pairs. A
model of 500,000 events was not slower than a short log, whose cold start swamped the comparison. Their full sizes are
`bench storm-plain --naive` and `bench history --aged`.

Healing on a starved core has none either. It needs a busy loop beside the nodes for over two minutes, which is too much for CI.
The README has the command that showed it.
