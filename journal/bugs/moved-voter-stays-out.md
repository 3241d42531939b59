# A voter at a new address stayed out for 25 s

## How it showed

A voter came back under its old name with a new address, as a pod does. Meanwhile the cluster had no voter to spare.

## Cause

The JVM keeps a name's addresses for 30 s, and gRPC's Python library asks again only after as long. Reading also showed
that a connection to another member, which had been given the old address, would never fail, and so never be replaced.

## Fix

See [names and addresses](../names-and-addresses.md).

## Test

`NamesTest` moves a node under a client, and gives one voter another's address under load. `names.test.ts` moves a node.

## Cost

None on the path of an append.
