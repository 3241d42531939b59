# A restored folder lost its ports to another test

## How it showed

CI found it. `ArchiveRestoreTest` ended once with "no node can be reached", and a developer saw it fail once with "Address
already in use". Thirty more runs passed.

## Cause

By reading, since the first failure left no logs. A restore chose ports for its local cluster and gave up its claim to them,
and a resumed cluster claimed none. Another test could take one meanwhile. If that is the HTTP port, the stranger's status
passes for the new node's, which then exits.

## Fix

A cluster that has started no node keeps its claims until its process ends, and a resumed one claims its ports again. A test of
real processes now shows its nodes' logs for every kind of exception.

## Test

`PortsOfAFolderTest` fails without the fix. No test forces the collision.
