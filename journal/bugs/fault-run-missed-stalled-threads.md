# The fault run could find neither W1 nor W2

## How it showed

No fault run had found [W1](W1-deposed-leader-confirms-a-lost-append.md) or [W2](W2-declined-by-a-stale-balance.md). And
when W2 was planted again and brought out, the checker passed the history that held the wrong answer.

## Cause

The run froze only whole processes. Both bugs need one thread to stand still while the others move on.

The checker held a Declined's position only against appends that had been acknowledged before the call. In W2 nobody is
told of the straggler's commit, and only a read shows it.

## Fix

Edition `v4` has three more faults, and the earlier editions draw what they did. A Java agent of the harness holds one
thread at the entry of a method, so the server has no switch. It changes a class only when a stall first names it.

- `stalled_threads` holds a thread on each voter at random, while the leadership leaves a node and returns.
- `stalled_round` and `failed_hand_over` aim at W1 and W2. They pause the load and make a few calls of their own. Under
  load a successor is at once beyond the old window, and a new epoch at once has a batch of its own.

The checker now holds a Declined against all that any answer or read had shown before its call, in every edition.

## Test

`CheckerTest` has the lie "a balance from before what only a read has shown".

Both bugs were planted by making `Epoch.hasEnded` always say no. These runs had three voters, 300 appends a second and one
episode each, on one very busy machine:

| Fault | Seed | Verdict |
|---|--:|---|
| `stalled_round` | 1 | `INVALID_IS_TRUE` broken 3 times: a key that never committed was called reused |
| `stalled_round` | 11 | The same, twice |
| `failed_hand_over` | 2 | Passed by the old checker. `DECLINED_IS_TRUE` broken once when the same history was judged again. |
| `failed_hand_over` | 12 | `DECLINED_IS_TRUE` broken once |

`PlantedRaces` does the same with new seeds, and caught both. An earlier form of the episodes caught neither, in two
tries each. It stays out of the suite, because a run brings the race about only if the hand-overs go as meant, and W1 only
if the successor's events end inside a slice of the old window.

## Review

By reading. The checker is stricter than it was, since all that was acknowledged is also known. It is sound, since a read shows
only what has committed, and a Declined is judged at a tip that is no earlier. Editions before `v4` draw what they did: the new
faults come last and belong to `v4`, only a lull splits the dice, and the agent is loaded only in `v4`. `PlantedBugTest` leaves
out only the two new races.
