# Large rules that were set at once overfilled a batch

## How it showed

A tester read that a rule change weighs 1 KiB, though its record can have 65 KiB. On a scripted node whose pipeline was
full, 60 such changes then became one batch of 4,007,514 bytes, against a limit of 512 KiB. It was not tried on a
cluster. By reading, a limit of 2 MiB would allow a batch that is larger than a peer's largest message.

## Cause

`PendingAppend` weighed only the group that closes the change's key, and not the rule.

## Fix

The rule's tag and types count too.

## Test

`BatchesWithoutEventsTest.largeRulesThatComeAtOnceKeepToTheSizeOfABatch` fails without the fix.

## Cost

A rule of over 15 KiB is resolved in the pool, and one of over 63 KiB takes turns with large appends. As for events,
names are weighed in characters, so those outside ASCII can take three times their weight.
