# A reader's calls of `/v1/cluster` cut a follower off from its leader

## How it showed

A tester of the clients kept 4,500 connections to a follower, with a token that could only read. Each asked for
`/v1/cluster` and waited for its answer. Another token's appends through that follower got Unknown, until up to 12
seconds after the reader had gone. No answer was wrong, and the leader's own clients were served.

## Cause

`StatusCollector` called every other member for each request, on the connection that also carries forwarded appends. A
call was given up after 750 ms, but stayed in the socket, and the member still built a status for it. Nothing bounded
that queue.

## Fix

A node runs one survey at a time. All who ask meanwhile share the next, so no answer is older than its request.

## Test

`StatusCollectorTest` asks a thousand times beside a member that never answers. Without the fix, that makes a thousand
surveys. The tester's script passes.

## Cost

Beside a silent member, the route can take 1.5 seconds in place of 0.75.

## Review

A tester of the fix kept 4,500 readers on this route and on two others, and held up no append. On a lone node, each survey began on the stack
of the one before, up to 119 deep. That could not be made to overflow, and has no test, but a survey now begins on another thread.
