# On H2, a read error or a full disk of temporary files parked good events

## How it showed

A tester of the last fixes ran a view with `FailurePolicy.park()`, and filled the disk to which H2 spills a large result.
Both good events were parked, the view was live, and `await` returned true with one row of three. Reads of the database's
file that failed for a while did the same.

## Cause

`Failures` went by the SQLSTATE, and H2 gives these its general one, `HY000`. That a database which cannot write cannot
park either does not help here, since this one could still write.

## Fix

An `MVStoreException` that an `IOException` caused is an outage. H2 does not wrap a parameter's broken stream so, and
that is still its event's fault.

## Test

`FailuresTest.aFileThatH2CannotReadIsAnOutage` fails without the fix. `alsoIfTheStreamFailsPartWay` breaks streams of
bytes and of text after 100 bytes to 3 MiB, and passes with and without it.
The tester's script now passes with both faults.

## Cost

An event whose own query always fills that disk is retried for ever, and not parked. The fix needs the exception's causes,
and was not tried with an H2 server over TCP.

## Review

A second reader saw that a temporary file which H2 cannot *create* gives another exception, and was still blamed on the event. An SQL failure that a
`FileSystemException` caused is now an outage too. `FailuresTest.aTemporaryFileThatH2CannotCreateIsAnOutage` fails without that. Nobody has tried to break this mend.
