# The fault run's read replicas lacked the bucket's credentials

## How it showed

In the first fault run with small replicas, the one with an archive dropped nothing. Its status said that no credentials
had come from the environment, the machine's role or the profile.

## Cause

The rig gave each node the test credentials as JVM flags, and then replaced a replica's flags to give it more memory.
That also took away the flag that keeps the S3 library from asking a cloud's metadata address. A whole replica uses the
archive only when it is far behind, and turns to a voter if that fails. So no run had failed, and none had tested a
replica's copy from the archive.

## Fix

The flags are replaced first.

## Test

The rig checks, before it starts any process, that each node with `--archive` has those flags.
