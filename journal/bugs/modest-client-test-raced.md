# The test of a modest client's turn raced two threads

## How it showed

`CommitPathTest.behindAFullWindowAModestClientOvertakesAnothersBacklog` could fail on busy cores.

## Cause

Each of its two clients has a thread of the pool. If the modest one's got no core, the other could get through the whole
backlog first. So the test depended on the kernel's scheduler.

## Fix

The test makes the backlog's thread stand still after the append that it has in hand. Its workload and its limit are the
same.

## Test

The test itself.

## Review

It still fails if appends do not wait in the pool for room (the modest one landed at 239, and the limit is 200), and if
the pool treats all clients as one. It no longer judges the race between the two threads.
