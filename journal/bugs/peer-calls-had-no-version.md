# New peer calls came with no new protocol version

## How it showed

By reading. Since `a69ddc4f`, nodes had gained calls (`CLOCK`, `ARCHIVE_END`, `CALLER_GONE`, `INDEX_REJECTED`,
`FIRST_BATCH`, `RESTORE_IDS` and more) and a longer status, yet both builds declared protocol 2. No status could show
which voters lacked them, and no test in CI ran the two builds together.

## Cause

Each change was harmless to an old node, which refuses a call that it does not know and skips the end of a message.
[The rule](../../CONTRIBUTING.md#code) asks for a new version all the same.

## Fix

This build speaks protocols 2 to 3. No layout had to be kept apart, since the old one is the beginning of the new.

## Test

`PreviousReleaseTest` builds `a69ddc4f` from the repository's history into `~/.cache`. Under load, it moves a read replica
and three voters to this build one at a time and back, has each release refill an emptied voter of the other, and
restores the old build's backup and the archive that both wrote. It fails without the new version. A clone that lacks
the commit skips it and says so. `EarlierReleasesTest` needs no history: it now also opens data folders, a backup and an
archive that `a69ddc4f` wrote.

## Review

With an empty cache, on two cores that other tests shared, `PreviousReleaseTest` took 259 of the 360 seconds that a test
may. It now has as long for its build as `ReleaseTest`, which already needs the same Maven plugins. A partial clone that
was offline passed the check for the commit, and `git archive` then failed. That is now what skips the test. It passed
each of three runs, two of them with an empty cache.
