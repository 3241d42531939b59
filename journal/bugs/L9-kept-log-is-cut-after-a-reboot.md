# A log that was kept on its seal's word was cut off after a reboot

## How it showed

A tester of [the fix that keeps a right disk's log](L9-right-disk-is-condemned-before-the-verdict.md) found it. A leader was
killed just after three sales, and the others were rolled back. It returned, and said that it kept its log. After an orderly
reboot it served the others' log, and no file held the sales.

## Cause

Only its seal knew that those entries were committed. No leader confirmed that, so it never applied them, and no checkpoint
recorded them.

## Fix

A voter whose log is disputed applies what its seal knows to be committed. The next checkpoint then records it.

A power cut before that checkpoint, or a reboot before any comparison, is still the open case of the earlier fix.

## Test

`RightDiskTest.andOnceItHasSaidSoItKeepsThemThroughAReboot` fails without the fix.

## Cost

None was seen.
