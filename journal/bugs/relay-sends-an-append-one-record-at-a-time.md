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

So an append on a single key can still outlast its delivery. A relay remembers what Kafka has confirmed of its last 64
large messages, and a later attempt leaves that out.

## Test

`KafkaRelayTest.anAppendsKeysGoSideBySideAndARejectedRecordStopsOnlyItsOwn` and
`aLargeAppendThatOutlastsItsDeliveryIsNotSentAgainFromTheStart`.

## Cost

The positions of those messages, in memory. Each relay that gets such an append sends it at least once.
