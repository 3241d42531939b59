# Voters that still compared their log with the archive answered read replicas

## How it showed

A tester of the operator's tools rolled every voter back, and slowed the bucket. No voter ever served. But a read replica
that held a sale was told that its log differed, set it aside, and answered fresh look-ups without the sale.

## Cause

The archive's verdict was part of a voter's readiness only. Feeding, judging and confirming heads for replicas went by
consensus and the hash chain.

## Fix

All three now wait for the archive too, and end with the verdict. Other voters still get fresh heads, by which they judge.

## Test

`RightDiskTest.aReadReplicaKeepsItsLogAndAnswersNothingFreshWhileTheVotersCompareWithTheArchive` fails without the fix. It
watches the replica before the verdict, and after it.

## Cost

A replica waits for a restarted voter as long as clients do. It is not told of the verdict: it goes on answering `any` reads
from the log that it has, as when it is cut off.
