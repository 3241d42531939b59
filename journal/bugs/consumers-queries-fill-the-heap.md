# Idle consumers' queries killed small nodes (CRASH3)

Found by independent checks of consumers and of scopes.

## How it showed

A replica of 60 MiB died once some dozens of consumers had 16,000 names each, and again after a restart.

## Cause

Such a query takes 50 KB in its row, and nearly 1 MB decoded. The status decoded all of them each second, and kept them.
So did a list, a look at one consumer, and the leader.

## Fix

Nothing keeps a large decoded query. The status takes one consumer a turn, and keeps figures. The leader keeps the
settings, and reads a query of over 4 KB from the index for each search. A list stays encoded, is charged to the call's
account, and is refused if it does not fit. The limit on a query is unchanged, since folders already hold such queries.

## Test

`ConsumerMemoryTest.aFolderWithTheLargestQueriesIsServed`, on a folder of `d09e3105`. It fails if the leader keeps the queries.

## Cost

A large query is decoded for each search. A list takes one task of the read pool for each consumer, so its figures may be
of slightly different heads.
