# The status asks to adopt a disk that is known to be old

## How it showed

An earlier release had grown one voter to three. After a power cut the founder came back on a disk from when it voted alone, with its first command line. All three could
reach each other, and the status asked for `kestrel member adopt` on the founder. Adopted, it needs no vote but its own, and would have led without the later sales.

## Cause

The advice counted votes as they would be after adoption, and did not look at what the other voters' logs proved.

## Fix

One or two voters all store a change. So a later log of the same history with another voter proves such a disk old, and every node that hears both says so, and says not
to adopt it. With that node stopped, the others ask for a vouch. The command itself is not refused: it works on a stopped node, which hears nobody.

## Tests

`OutgrownDiskTest.nobodyAsksForItsAdoptionWhileTheLaterVotersAnswer`.
