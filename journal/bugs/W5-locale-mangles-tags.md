# W5. A locale that was not installed changed tags and keys

## How it showed

With `LANG=xx_XX.UTF-8`, as ssh may carry to a small server, `append --unless tag=seat:Süd-1` sold that seat again, and
`abandon` said of a committed key that nothing had committed with it.

## Cause

The JVM falls back on ASCII if any locale variable names a locale that is missing, and replaces the bytes that it cannot
decode. The launcher chose UTF-8 only if the variables literally said `C` or `POSIX`.

## Fix

The launcher asks `locale charmap` what will really be in force. Besides, any command refuses an argument that holds the
replacement character, so bytes that are invalid in the locale, or a start without the launcher, send nothing.

## Test

`LauncherTest.aLocaleThatIsNotInstalledGivesWayToOneThatKeepsEveryArgument` and
`CommandsInAShellTest.aTagThatTheLocaleCannotDecodeIsNeverSent`

## Cost

A tag that really holds U+FFFD cannot be typed on the command line.

## Review

By reading, no way round the fix was found.
