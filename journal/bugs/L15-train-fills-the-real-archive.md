# L15. `kestrel train` filled the real archive

## How it showed

With `KESTREL_ARCHIVE` set, as the guides allow, `kestrel train` left its made-up events in that archive. The real cluster
could then not use the place, and a restore gave the made-up events.

## Cause

Every node that `LocalCluster` started inherited the whole environment, and a node takes any setting from there. `demo`,
`tickets`, `bench` and `torture` did the same, and so did the nodes of `bench fleet`.

## Fix

A local cluster now starts its nodes without `KESTREL_` settings (`InheritedSettings`). Only `up` asks for them, since its
cluster is the user's own, and archive.md relies on that.

## Test

`CommandsInAShellTest.aThrowawayClusterLeavesTheRealArchiveAlone`

## Review

By reading, no way round the fix was found.
