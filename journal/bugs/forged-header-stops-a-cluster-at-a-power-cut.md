# A forged header could stop a cluster at a power cut

## How it showed

An event's data was twenty record headers, each made for its offset, which said that later entries had been synced. The
power failed at each step of its write, on the disk in memory. Where the start of the record was torn and a later sector
was not, the log counted as having lost data. Voters write the same entry at about the same time, so one power cut can do
that to a majority, which then waits for an operator. Any writer can send such events without pause, and fill each with
guesses of the offset.

## Cause

Since the review of [D3](D3-event-data-passes-for-a-header.md), a header beyond damage counts as a loss unless a binding
mark says that nothing later was acknowledged. At recovery, real records and forged ones can be the same bytes.

## Fix

The writer can tell them apart. It looks through each payload for a header's magic and version, followed by a claim that
one of the next 30 million entries was synced. If there is one, it makes the mark binding before it writes, and keeps it
so until the next ordinary write. Checksums are not compared, since one can be made for the zeros that a tear leaves.

## Test

`ForgedHeaderTest.noPowerCutMakesALossOfAnEventThatIsFullOfThem` and `theMarkBindsOnlyUntilTheNextOrdinaryWrite`. Both
failed without the fix. It was not tried on real processes.

## Cost

One more pass over each payload. Such a write is synced up to three times, and so is the first ordinary one after it.
By arithmetic, the hash in about one batch of 65,536 looks so by chance. None of this was measured. No format changes.
