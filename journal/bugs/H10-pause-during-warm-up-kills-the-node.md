# H10. A node that was paused or starved during its warm-up exited

## How it showed

A node was paused for 1.1 s between the opening of its gRPC port and that of its HTTP port, and exited.

## Cause

The warm-up sends itself requests with a timeout of a second, and required each to be found invalid. After a pause one
was refused for its deadline, or had not had its turn yet.

## Fix

Both are accepted. Any other answer is still a bug that stops the start.

## Test

`HttpWarmUpTest`.

## Review

By reading, no way round the fix was found.
