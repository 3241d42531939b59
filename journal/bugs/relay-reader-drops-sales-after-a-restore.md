# A reader of the Kafka relay dropped new sales after a restore

## How it showed

An independent check of the connectors found it. A reader that followed the README took the sales after a restore for
repeats.

## Cause

A record had its position and no history, and a restore uses lost positions again.

## Fix

Each record has `kestrel-history`, and a reader compares positions within one. It names the earliest history that is
known to have the event. The present history would have been simpler, but a restore also rewinds the consumer, and its
repeats would have passed for new sales.

## Test

`KafkaRelayTest.afterARestoreAReaderTakesTheNewSalesAndDropsTheRepeats`.

## Cost

About 50 bytes a record, and readers must use the header. An event between `sharedThrough` and the fork point can appear
under two histories.

**With the fix taken out.** The test fails when every record names the first history.
