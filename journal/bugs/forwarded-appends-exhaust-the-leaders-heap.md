# Forwarded appends were decoded before they were charged

## How it showed

One client at each of five voters sent legal appends of short metadata, again and again. The leader ran out of heap and
exited within a minute: with 512 MiB for appends of 9,000 events with 64 tags and 64 entries each, and with 60 MiB for
appends of 1 MB.

## Cause

The leader charged a forwarded append three times its bytes, decoded it, and only then charged for its fields, which
take up to twenty times its bytes. Each follower lets one such append through, and each thread of the leader's pool
decoded one.

## Fix

The fields are counted in the bytes, and charged, before anything is built. It is the count that the gateway makes of a
gRPC request (`FieldCounter`), so an entry of metadata also no longer counts more for having been forwarded.

## Test

`ForwarderTest.aGroupForWhichThereIsNoRoomIsRefusedBeforeItIsDecoded`. Both attacks were run again, and no node died.

The leader did change in some of those runs, on cores with many more runnable threads than they could serve. Whether
such appends also cause elections on cores of the nodes' own was not tried.

## Cost

The leader passes over each forwarded group once more. That was not timed.
