# S14. One UmaDB append killed a node, or held every thread

## How it showed

An append of 6 MB, whose one metadata entry was filled with nested groups, exhausted a heap of 512 MiB. Three appends,
each with an event of 200,000 tags and a condition on 16,000 of them, kept a node with three cores from answering reads.

## Cause

`RequestParser` counts a request before it is built, but did not look inside a field named `metadata`. `ResendKey`
matched the condition against the events before their sizes had been checked. Even within the limits that could take
billions of comparisons.

## Fix

The parser looks into metadata entries too, so an unknown field there is Invalid in a large request and charged in a
small one. The events are checked first, and `AnyMatch` then takes them 64 at a time, so the largest append needs a few
million look-ups. A tracking source is no longer copied for each event.

## Test

`UmaDbCostTest`. `AnyMatchTest` compares the new matching with that of `Query`.

## Review

Eight writers sent appends of 1,200 to 8,000 events, each with 64 tiny metadata entries, for 25 seconds. Nodes with 60 and
with 256 MiB of heap stayed up, though by reading an entry is charged less than it holds.
