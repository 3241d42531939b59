# L9. A read replica went on serving after the archive's verdict against its cluster

## How it showed

By reading, and then with whole nodes. Every disk was rolled back, and the cluster sold a seat while it had no archive. A
read replica took that sale. The voters then reached [the archive](L9-cluster-behind-its-archive.md), and stopped. The
replica still answered `any` reads with that sale, at a position where the archive has another.

## Cause

To a replica, a voter with the verdict looked like any other that is not ready. So it took itself for cut off.

## Fix

A replica that looks for a parent asks each voter that is unfit whether it is behind its archive. If one is, and the search
finds no parent, the replica serves nothing until it has one that hears from a leader. A voter whose note is damaged has
no proof, and says no.

A replica that reaches no such voter still cannot know. One that restarts is not ready without a leader in any case.

## Test

`RightDiskTest.aReadReplicaOfTheWrongDisksStopsWithTheirVerdictUntilTheRightOnesAreBack`, which fails without the fix.

## Cost

A new peer call, `IS_BEHIND_ARCHIVE`, which an earlier release refuses. It is one more round trip to each unfit voter, in
a search. A replica whose own events are all right stops too, since it does not read the archive to find that out.
