# Raised charges refused legal appends for ever

## How it showed

After [the charges were raised](charges-below-the-live-heap.md), idle nodes refused these as "overloaded" each time.
The build before had committed them.

| Heap | Request |
|---|---|
| 60 MiB | A group of 10,000 sales with three tags each, 1.4 MB over HTTP |
| 60 MiB | 2,000 events with 64 short entries of metadata, 1 MB, on each protocol |
| 512 MiB | 5 MiB of data, or 7 MiB of Cyrillic metadata, written with JSON's `\u` escapes |
| 512 MiB | 10,000 events with 64 tags and 64 entries through UmaDB's protocol, or with Cyrillic names over HTTP |

With longer names, the last was refused over gRPC before, too.

## Cause

One request can hold no more than the overdraft, which had not grown with the charges. An escape counted as six wide
letters. And a request that could never fit got the same answer as one that came at a bad time.

## Fix

- The overdraft is two fifths of the heap, up to 208 MiB, and a quarter where that is more. The old quarter let as much
  through, since a request held up to 1.9 times its charge.
- Wide text in JSON counts by its letters.
- A request that could never fit is Refused with the advice to split it or to raise the heap.

## Test

`SmallNodeTest.anAppendOfManyShortNamesCommitsAlsoThroughAFollowerOrElseIsRefusedWithTheRemedy` and `ValueCounterTest`.

On real nodes every row above now commits: the small ones on a voter and through a replica, and the widest on a leader
and through a follower. Three voters of either size were then sent about the largest requests that they admit, all at
once and beside smaller ones, and none died.

## Limits

Some legal appends still count more than a node with 512 MiB lets through, as they did before, and get that advice.
One was 8 MB of data given as a JSON array of digits, which [has been fixed](data-as-json-was-charged-as-fields.md).
Another is the most tags under two rules at once, whose balances alone count 225 MiB. That
[now commits, but not under three](many-balances-never-fit.md). By arithmetic, a smaller heap also refuses the widest appends above.

## Review

The guide of `a69ddc4f` let only a node with less than 400 MiB refuse an append that is within the limits. So what is left
is an open bug and no new limit, and the guide says so. A real node with 512 MiB refused those 8 MB.
