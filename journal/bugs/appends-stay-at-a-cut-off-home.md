# The Java client left appends at a cut-off home until their deadline

## How it showed

A review. Appends that had gone to a follower as it was cut off ended as Unknown at their timeout, beside a healthy majority. It took either answers that had been
queueing, as under load, or a follower that already refused reads.

## Cause

An empty fresh read probes such a home. It counted only while it was in its first attempt. But it is an ordinary read, so a refusal sent it to another node. So did the
patience for reads, once the slack made that the shorter one. Each time the client began again with a new probe.

## Fix

A probe counts against its node until that node has served it, or has answered an append.

A second fault was in the choice of the next home. An advertised address that had failed outranked a given one that had merely refused a call. Behind address
translation, a refusal could cost 600 ms for each voter. A node that has failed now ranks lower, and is pinged to see whether it is back.

## Test

`HomeTest.appendsLeaveACutOffHomeThatRefusesReads`, `appendsLeaveACutOffHomeWhileAnswersQueue` and
`aRefusalDoesNotSendAClientToAdvertisedAddressesThatHaveNeverAnswered`. All three failed before.
