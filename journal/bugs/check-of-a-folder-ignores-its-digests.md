# `verify --data` passed a changed term in a folder that is not anchored

## How it showed

A review of the entry chain compared the tests of `2f8ca06c` with those that replaced them. The old ones asked the check of a
stopped folder about every changed entry. The new ones asked it only about an anchored log. In a folder of `2f8ca06c`, of a cluster
held at format 3, or of a fresh restore, a term that had changed with right checksums passed as sound, where `2f8ca06c` had found it.

## Cause

Only an open log loaded `log/digests`, since loading also cut the file. The check read with none. The test for terms that fall had
gone with the suspects.

## Fix

Reading the digests and cutting them are two steps, and the check takes the first. It passes over them when the start would drop
them. It also reports a term that is lower than the one before, which needs no other file.

## Test

`EntryDigestsTest.aCheckOfTheFolderFindsItAndChangesNothing` and `withoutThemItStillFindsTermsThatFall`. Each case of stale, foreign
or damaged digests there now also requires that the check finds nothing.
