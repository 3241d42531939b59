# The Kafka relay never finished a large append, and lost records beside a bad one

## How it showed

An independent check of the connectors found it. An append of 10,000 sales to 2,500 fans was sent again without end. A
record that was too large for Kafka kept back another fan's in the same append, and a discard lost that.

## Cause

The handler awaited each record before it sent the next, which outlasted `ackWithinMillis`, and threw at the first
failure.

## Fix

A message's keys go side by side, with one record under way for each, and no linger. A rejected record stops only its
own key, and the handler throws once the others are done. Sending one key's records together would be quicker, but a
later one could then pass one that the broker rejects.

## Test

`KafkaRelayTest.anAppendsKeysGoSideBySideAndARejectedRecordStopsOnlyItsOwn`.

## Cost

None. Still open: one append's records on a single key take a round trip each, and are sent again from the first if that
outlasts `ackWithinMillis`.
