# S3. No node could store rules of over 2 GiB in all

## How it showed

The developer who [packed the rules](S3-one-append-kills-small-replicas.md) found it by reading. A cluster may have
100,000 rules, and 33,000 of the widest have over 2 GiB. They could be committed, but encoding them for the index failed.

## Cause

All rules were one value of the index, and a value is written through a buffer, which ends at 2 GiB.

## Fix

Rules of over 64 MiB in all are stored in parts of about that size, under keys that follow the old one. All parts go
into one file with the checkpoint, and so change together. A flush replaces every part that the files have, if only by
an empty one, so no removed rule comes back. The audit adds up the parts' digests, and so misses none.

The old key then holds two bytes that are no record. An earlier release takes that for damage and rebuilds its index,
where it would otherwise have started with no rules. That is by reading: no test runs one on such an index.

One sibling was found by reading: with over 64 GiB of heap, the rules that are packed at once could
pass the 2 GiB that a chunk's offsets reach. They are now packed at 1 GiB at the latest, which `PackedRulesTest` checks.

## Test

`HugeRulesTest`. Its first case was expected to fail, and now also checks the digest of what is stored. The second takes
a real index from one value to two parts and back to no rule, and checks and reopens it at each step.
`SmallReplicaTest.oneFollowsAClusterWithTheMostRules` has rules in two parts on real processes.

## Cost

- Going back to an earlier release costs a rebuild of the index, once the rules have had over 64 MiB. Such a release
  also refuses a copy of that index.
- A flush after any change writes all rules. It now also reads the old parts, to count them.

## They needed as much memory (CRASH3)

New rules are limited to 32 MiB in all, but a log of `d09e3105` may hold gigabytes, and a node kept them all beside its
heap. Beyond 64 MiB they now lie in nameless files in the data folder, with a checksum each (`RuleSpill`). The index's
parts have 512 KiB, since a scan or a merge holds one of each table.

A small replica followed 625 MiB of rules with a peak of 233 MiB. `SmallReplicaTest.oneFollowsMoreRulesThanItHasMemory` has
half as many. If nothing is spilled it fails, with a peak of 481 MiB. Nobody ran gigabytes.

A spilled rule costs a read of a file each time that it is asked for. On a full disk the rules stay in memory. An index that
`d09e3105` wrote keeps its parts of 64 MiB until the rules change, and a scan holds one for each table that has them.
`HugeRulesTest.aLargePartOfThePreviousReleaseIsSplit` is expected to fail. RocksDB reads a value whole, so the first start and
its audit need that memory whatever is done later. Storing the rules again would add a table, and free the old ones only at their
last merge. A rebuild from the log avoids it, but costs every such node that time, and a small replica has no log to build from.
