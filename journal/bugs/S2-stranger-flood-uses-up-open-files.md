# S2. A caller with no token used up the open files

## How it showed

One process connected, sent a TLS hello and closed, as fast as it could. The node reached its limit on open files, and
halted when its log next needed one.

## Cause

A connection counted only from when its event loop took it up, and no longer once it had been told to close. Both take a
turn of a loop that is busy with handshakes, while the acceptor runs on. On the peer port, a stranger that had been put
out kept its file until its thread woke, and up to 4,096 were let in whatever the limit on files.

## Fix

On all three ports a connection counts from its accept until it has authenticated or really closed. While the count is a
little over the room for strangers, the port accepts no more, so newcomers wait in the queue of the kernel, in order.
The peer port takes at most a sixth of the files.

## Test

`PreAuthLimiterTest.noMoreAreAcceptedWhileBusyEventLoopsHaveYetToCloseTheExcess` and `StrangerFloodTest`.

## Cost

In a flood, a new connection waits longer to be accepted. A node that may open fewer than 24,576 files takes fewer than
4,096 connections from peers.

## Review

By reading, every path releases its count, and a paused listener is always resumed. An event loop that stalls for long
can collect all pending connections, and so hold up new ones on both client ports until it runs again. `PreAuthLimiterTest`
only gained a case.
