# W12. `--dir` reached another cluster

## How it showed

With the cluster in `shop` stopped and another running on the same ports, `append --dir shop` sold a seat that was sold,
and `backup --dir shop` saved the other's log. `down` on a copy of a folder stopped the original.

## Cause

`cluster.json` was taken only for its addresses. `down` went by the paths recorded in that file, which a copy has too.

## Fix

`RunningNodes` takes a process for a node only if its data folder really lies in the folder that was named. Commands ask
only those nodes, and fail at once if there is none. The client then pins that history, so it also avoids a stranger at
an address that it learns later. Pinning the history of the folder's own files would not have told a copy from its
original.

## Test

`TwoLocalClustersTest`

## Cost

A command no longer waits for a local cluster none of whose processes exists yet. It must be able to see them, so from
another container use `--connect`.

## Review

Broken, and fixed. With one node stopped and a stranger on its ports, `backup` asked the stranger first for batches, and failed
although its own cluster was well. `read --export` shares that code. `BatchSource` now leaves such addresses out, and
`TwoLocalClustersTest` takes that backup. `verify`, `status`, `read` and `member remove` left the stranger alone.
