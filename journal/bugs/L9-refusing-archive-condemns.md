# An archive that refused access let the right disk be condemned

## How it showed

A tester of [the fix that keeps a right disk's log](L9-right-disk-is-condemned-before-the-verdict.md) found it. Every disk was
rolled back, and the archive denied access. A right disk returned, and set its sales aside in `log/damaged`, though the archive
held them all.

## Cause

A refusal was recorded as "there is no archive", also over an earlier listing. So was a place that held something else.

## Fix

A refusal leaves what is known of the archive's end alone. Only a voter without `--archive` has none to wait for.

## Test

`RightDiskTest.itAlsoWaitsForAnArchiveThatRefuses` fails without the fix.

## Cost

A forked log with committed batches does not heal by itself while its archive refuses, or its place holds something else.
