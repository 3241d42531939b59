# An `EventSource` resumed in another history, and Axon told replays by the clock

## How it showed

A browser had events 1 to 3. The cluster was restored to position 1, and sold three more seats. The browser came back
with `Last-Event-ID: 3` and got event 4: it kept two sales that were lost, and missed two that were made.

After such a restore, an Axon processor that was reset took a new event for a replay if its time was before that of the
last lost one, as it is when the new cluster's clock is slow. Its handlers then sent no ticket.

## Cause

An event's id was only its position, and an `EventSource` can send nothing else. A restore recorded no fork point, so
Axon's tokens had only the time of commit to go by.

## Fix

The id is `HISTORY:POSITION`. It is also sent as the stream opens, for a reader that has had no event yet. The node lets
the reader carry on only if that history is its own, or an ancestor that admits readers from that position.

Axon's old token counts as far as the fork point. The ancestors are not stored in the token: one side of each comparison
comes from the engine. Axon opens one stream for all segments, from their lowest token, so that bound remembers the
highest too. Otherwise a segment that had seen lost events would have carried on behind one that had not.

## Test

`NewHistoryTest`, `HttpReadTest`, and Axon's `EngineTest`, whose lost events are committed after the new ones.
