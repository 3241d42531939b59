# A voter with a stale event was shut out of a history that needed it

## How it showed

Two voters of three were left, and one had been a leader and held an event that never committed. Both were vouched for.
The base entered the new history, and the other restarted before it followed. Each then said that the other could not be
reached, and no vouch helped. Only emptying the second and accepting a loss did, though nothing was lost.

## Cause

A voter gave up batches only to a history that its very process had agreed to. Any other process stops, but only once that
history has committed, which this one could not without it.

## Fix

An operator's word on the voter stands for that agreement, while no node of the new history is confirmed. Its log must still
rank no higher than the base, and its floor must lie within the fork point. Raft copies what it then cuts. A voter that is
shut out now says so, and names the way in.

## Test

`VouchTest.aVoterWithAStaleEventThatRebootsInTheMiddleOfAVouchNeedsOnlyAnotherVouch`, and a case of `HistoryViewTest`.
`ForkSimulation` passes its operators' words to the view.
