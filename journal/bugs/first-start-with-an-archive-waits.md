# Turning the archive on without seals waited for ever

Found by an independent check of the fix for LOSS10, and by
`EarlierReleasesTest.itsIndexHasNoDigestAndIsRestoredFromAnArchiveAllTheSame`.

## How it showed

Voters with no seals were given an empty folder as their first archive. They elected nobody, so nobody wrote there. The
status promised that they would go on once it answered, and offered only a vouch.

## Cause

An empty folder that no voter has claimed is no answer. No seal, no note of an archive and an empty folder is also just
what snapshots from before the first upload see when the share is not mounted. Any rule that lets the first serve lets
the second sell a seat again.

## Fix

The wait stays. The status and the documents name the step that ends it: an operator who knows that there has never been
an archive makes the claim, `.kestrel`. It begins no history, and disks that have a note of an archive ignore it.

## Test

`FirstUploadTest.turningItOnWithNoSealsWaitsForTheStepThatTheStatusNames` follows the status. The test in
`EarlierReleasesTest` takes the step too, with the same assertions.

## Cost

One step by hand, which d09e3105 did not need. Buckets need none.
