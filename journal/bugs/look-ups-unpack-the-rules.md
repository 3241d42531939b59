# Look-ups unpacked all the rules

## How it showed

A tester saw the audit and `verify` run very slowly with 140 MB of rules. It was no hang. With as many rules, a look-up
of a tag that sorted just before them took 50 ms, each time, for a reader as for the audit.

## Cause

RocksDB closes a block only once it is nearly full. So up to 64 MiB of rules joined the block before them, with its
tags, type codes and the checkpoint. No cache has room for such a block, so each look-up read and unpacked it.

## Fix

An entry that does not fit begins a new block. The same look-up takes 0.1 ms. Files that exist stay as they are until
they are merged.

## Test

`HugeRulesTest.aLookUpOfTheEntriesBeforeThemDoesNotReadThem` counts the bytes that one look-up reads: 72,806 without the
fix.

## Cost

We thought: blocks that are a little emptier. But the setting, `block_size_deviation=99`, also cut the partitions of filters
to 164 bytes. It has been [replaced](../cold-index.md): the rules now begin with a part that is just large enough to close the block.
