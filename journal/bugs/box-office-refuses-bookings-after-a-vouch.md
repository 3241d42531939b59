# `BoxOffice` refused every earlier booking after a true vouch

## How it showed

An independent check of the guides and examples found it. After a power cut and a vouch that lost nothing, no hold could
be paid for or released, and no sale refunded.

## Cause

It compared the booking's history with the client's for equality.

## Fix

A booking of an ancestor is good if a reader could carry on from its position. That alone would refuse the last commits
before a power cut, which no disk proves. So after plain vouches it is also good up to the fork point, if the order's
own events stand at its positions.

## Test

`ModellingGuideTest.bothCheckoutsCarryOnAfterAVouch` and `afterARestoreOnlyTheHoldsThatSurvivedHaveANextStep`.

## Cost

Two or three more round trips for a step on a booking of an earlier history.

**With the fix taken out.** `bothCheckoutsCarryOnAfterAVouch` passed without the check of an unproved booking, since the followers had heard of the commit by then.
It now kills one before the booking and the other at once, and failed. That rests on a race, and a run that misses it passes.
