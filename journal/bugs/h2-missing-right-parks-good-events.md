# On H2, a missing right or schema parked good events

## How it showed

A tester of the clients ran a view with `FailurePolicy.park()` as a user of H2 who could not insert into one of its
tables. Every event was parked, the view said that it was live, and `await` returned true with no rows. The guide's
recipe for parked events would then have discarded them. A schema that a migration had yet to make did the same.

## Cause

`Failures` knew a fault of the deployment by the standard class of states, 42. H2 has states of its own for most such
faults, and for a read-only or closed database too. Each was blamed on the event.

## Fix

`Failures` lists H2's states for a missing right, schema, function, sequence, domain or class, and PostgreSQL's for a
missing schema. They stop the partition. H2's states for a database in trouble count as an outage, and are retried.

## Test

`FailuresTest` provokes seven of these on H2, and six of those cases fail without the fix. Three more show that bad data is
still blamed on its event. The tester's script passes.

## Cost

A handler that takes the name of a schema or a function from an event now stops at a bad one, and does not park it.

## Review

A tester of the fix found that it took H2's I/O errors for an outage. But H2 also reports a parameter's broken stream so, and a view
then retried a bad event for ever. Those two states are the event's again; a database that cannot write cannot park either. The
same tester found that a new column, or a spent sequence, still parked good events. Both now stop the partition. Three more cases of
`FailuresTest` fail without this mend.
