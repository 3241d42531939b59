# Two tests ran copies of one cluster at once, and shared their seals

## How it showed

`EarlierReleasesTest.itsIndexHasNoDigest…` failed once for a developer, on busy cores. Each of its three nodes said that it
ran on an old disk, which lacked its last vote, and the cluster never became ready.

## Cause

By reading: that test and `itsDataFoldersOpen…` unpack the same folders, and could run at once. A seal is named by its node
and history, so one cluster found the other's seals. The nodes were right to wait.

## Fix

The two tests take turns. Their steps, limits and assertions are unchanged. Two checkouts that run them at once on one
machine can still meet.

## Test

Those two.

## Cost

None to users.
