# Faults that needed `d09e3105` beside this build

## How they showed

Independent checks of upgrades found them, and each had a test that was expected to fail.

- A resend under another trace could be stored twice, or a late copy of a stored append be declined.
- Under a leader of that release, `confirm` called no receipt stale, so handlers could overlap.
- Beside such a voter, a leader whose links lost large packets paused large appends for over two seconds.
- Before entry format 5, a Java client's Declined appends on one tag were answered one by one.
- That release restored a backup of format 5 that it had taken itself.

## Cause

This build made do with what such a node, or a log below format 5, could give.

## Fix

It [no longer runs beside one](../one-previous-release.md), and serves only from format 5.

## Tests

`PreviousReleaseTest` holds a real `e82adefd` at format 4, and `DeadlinesAndFormatTest` a node's log. `RestoreDefaultsTest`
shows that `e82adefd` restores nothing of format 6, whoever took the backup.
