# Tests of whole nodes could found their cluster too soon

## How it showed

`ChangedEntryTest` failed once in its first 50 ms, before any fault: "Every voter must be running, but n2 did not answer".

## Cause

By reading: n1 calls n2 while that is still starting. After a failed connection, calls to that peer fail at once for
20 ms, by design. A test in one process can ask n1 to found the cluster within that time, and it asked only once.

## Fix

These tests ask again while the answer is "unavailable", as `kestrel up` does. Nothing changed after the founding.

## Test

None forces it.
