# W1. Two buyers were told that they had the same seat

## How it showed

A leader sequenced Ada's order, and its commit thread stalled in the middle of a round. Another leader sold the seat to
Bo, at the same position. When the round went on, it answered Ada's resend with Committed, though her order never
committed. An `abandon` said the same, and other events with her key got a final 422. All options were the defaults, and
a stall of 121 ms was enough if leadership went away and came back.

## Cause

The round judged requests that arrived after its epoch had ended, by that epoch's window. The sequencer took a position
in the window for committed once the index had reached it, but the index held another leader's events there. And
duplicates were given without the confirmation of leadership that a Conflict needed.

## Fix

There is now one rule, in `Answers`, for this bug and [W2](W2-declined-by-a-stale-balance.md). A verdict is given when its
own round's batch has committed. Otherwise, whatever it says, it is given only if what it rests on has committed as its
epoch assigned it, a majority has then confirmed the leader, and the epoch has still not ended. A confirmation completes
once all earlier commits have been applied here, and a batch that is not the epoch's own ends the epoch. So an epoch
that outlasts a confirmation knew the whole log. Its window and the index then share one history.

These are all the final answers that have no batch of their own:

| Answer | Comes from | What makes it true |
|---|---|---|
| Committed or Declined as a duplicate, also to `abandon` and to a rule change | The sequencer | The rule |
| A reused key | A duplicate, compared with the log | The rule |
| Conflict, for a clause or for an earlier member | The sequencer | The rule |
| Declined, for a key that was never sent before | The sequencer | The rule |
| One rule too many | The sequencer's rules | The rule. It used to be given at once, and before the key was looked up. |
| An `after` beyond the head | The index, and no epoch | A fresh head. It used to miss keys that were closed after the last position. |
| A follower's Conflict, with the duplicates in its group | The index, and no epoch | A fresh head, as before |

## Test

`EndedEpochTest` stalls the commit thread in mid-round, and forces the resend, the `abandon` and the reused key. It also
has the two smaller mistakes in the table.

## Cost

On the leader a duplicate waits for one round of heartbeats, which it shares with fresh reads. A leader that is cut off
answers a resend with Unknown, even if it knows that the key has committed.

## Review

It held. The three scripts for W1 and W2 passed again, the one that stalls threads at random included. The rest is by reading:

- Every path to a final answer was listed afresh, on a leader, a follower and a read replica, and none is missing from the
  table. A forwarding node otherwise gives only the leader's answer, Refused or Unknown.
- A confirmation cannot overtake the end of an epoch: the applying thread tells the listener of a batch, and of lost
  leadership, before it wakes whoever waits for that index or a later one.
- A straggler that commits only after the confirmation changes no answer. It cannot hold the key of an append that committed
  events doom, nor one that was never sent before, and it was visible to nobody until then.
- A round's own batch proves its verdicts, since the chain's hash covers control records too.
