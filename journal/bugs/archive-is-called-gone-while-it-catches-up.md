# The status called an archive gone that was back, and catching up

## How it showed

By reading, and then in a test. The warning, and with it `kestrel_archive_failing`, stayed while the archive's position
rose. After a long outage an operator would be told for hours to mount a folder that was mounted.

## Cause

`Archiver` forgot a failure only once it had uploaded all that was committed when its turn began.

## Fix

It forgets it as soon as the archive has taken a segment, and lists it. The warning about the lag stays.

## Test

`ReturningArchiveTest`, which fails without the fix.

## Cost

An archive that takes some segments and refuses others has its warning come and go.
