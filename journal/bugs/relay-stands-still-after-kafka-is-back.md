# The Kafka relay stood still for five minutes after Kafka was back

## How it showed

`KafkaRelayTest` failed now and then on busy cores, where its broker restarts slowly.

## Cause

The producer gave up after 5 s without metadata, or 20 s without an answer. The worker takes that for a fault of the
message, and backs off by the number of the attempt: 256 s after the fifth, and then 300 s. Deliveries that timed out
count as attempts too. The test waits for 240 s.

## Fix

The producer waits out the outage, so only a record that Kafka rejects fails a message. A relay that is told to stop
waits 20 s for its handlers.

## Test

`KafkaRelayTest.aMessageWithManyAttemptsBehindItGoesOnOnceTheBrokerIsBack` hands the relay a sixth attempt while the
broker is down for 25 s. The first test's waits and workload are unchanged.

## Cost

A delivery that times out during an outage is sent again by another thread, so Kafka gets more repeats.
