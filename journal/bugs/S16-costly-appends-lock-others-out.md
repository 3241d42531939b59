# S16. One client's costly appends locked others out

These are the two parts of S16 that lie on the commit path. The room for pages is [the gateway's](S16-one-token-hangs-every-read.md).

## How it showed

- A client sent sixteen very costly conditions through a follower, with a timeout of an hour, and closed its connections.
  Other clients' conditions of a few milliseconds were refused from then on.
- While one large append's condition was counted, another client's append of 100 KB, with no condition, timed out.

## Cause

- A long walk ends when its connection does, but for a forwarded append the leader's connection is the follower's.
- `LargeAppendLimiter` gave an append its room before it was resolved, and took it back only with its answer.

## Fix

- A node that has forwarded an append with over 10 s left tells the next node when the client's connection closes
  (`PatientCallers`). That node ends the client's walks, or passes the word on if it has forwarded them in turn.
- An append that is still being counted 100 ms after it took its room gives that back.

If the forwarding node itself dies, the walks that it had asked for still run until they end or their deadlines pass.

## Test

`ForwarderTest`, and `LargeAppendsTest.oneWhoseConditionTakesLongToCountHoldsUpNoOther`.

## Cost

There is a new call between nodes, `CALLER_GONE`. An older node refuses it, and then does as before. Large appends with
costly conditions may reach the log close together.

## Review

By reading, both parts held. What remained was that places for long walks were shared out by connection.
[That has a file of its own](S16-one-token-holds-every-long-walk.md).
