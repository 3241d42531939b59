# Scopes, rates and the writer's name

**The problem.** A mailer's token could append `SeatRefunded`, the seat then sold again, and nothing said who had written it. The only
token that could set a rule could also remove a voter. An append that uses none of the remedy had to stay as cheap as it was.

## Where the writer's name goes

| Option | Verdict |
|---|---|
| A part of the append in the private section, as [format 4](format-4.md) planned | Smallest, but one old event is read from its block alone. Its writer would take a second read and a second decompression, and a subscriber of blocks would never see it. |
| A number, and a table of names | Tokens are not replicated, so the table would have to be in the log, and in every client that unpacks blocks. Not built. |
| Only where it changes within a block | Blocks are cut after the batch is hashed, so the serial step does not know where one begins. Not built. |
| A metadata entry | It would change what a resend is compared with, and the front would have to re-encode each event. Not built. |
| **A field of the block, before each event** | Chosen. A block still stands alone, and zstd removes most of the repetition. |

[`WriterCosts`](paths/scopes/WriterCosts.java) takes 24,000 appends of the on-sale's past through a batch, with the cases in turn. Times
are the thread's own, in µs an append, as the best and the median of 25 rounds on a busy machine. The eight names are drawn unevenly.

| 120 appends a batch | Bytes an event | Add and seal | Pack | Check and unpack |
|---|--:|--:|--:|--:|
| No writer | 96.0 | 0.83, 1.04 | 1.46, 1.67 | 1.10, 1.35 |
| In the block, one name | 97.8 | 0.94, 1.11 | 1.51, 1.75 | 1.11, 1.38 |
| In the block, eight names | 99.4 | 0.95, 1.15 | 1.38, 1.78 | 1.09, 1.36 |
| In the private section, one name | 95.7 | 0.89, 1.22 | 1.34, 1.62 | 1.07, 1.36 |
| In the private section, eight names | 97.4 | 0.88, 1.18 | 1.30, 1.66 | 1.06, 1.36 |

So the name costs about 0.2 µs an append, half of it in the serial step, and 2 to 3.5% of the log. Two bytes an event of that are the price of
the single read. A batch of one append is not compressed, and grows from 420 to 427 bytes an event. A bundle carries the name and one byte
of length, and a reader of bundles or blocks makes a string only where the name changes. Without tokens the log's bytes are as before.

## Where a scope is checked

In the gateway, since tokens are a node's own. Every protocol appends, reads and looks up through three methods of `AdmissionControl`, and
scans and subscribes through `Call`. An append is checked in its flat form, and a decision's read in `TagRead`'s, so a scoped token keeps both fast
paths. A token without a scope pays two null tests and a flag.

[`CheckCosts`](paths/scopes/CheckCosts.java), for a hold of two seats with three limits, three prefixes and a rate: 0.24 to 0.40 µs, and no
allocation. With a follow-up it is 1.1 to 1.6 µs and 2.5 KB, since the flat form does not lay a follow-up out, and the check decodes it.

## Decisions

- **The scope is on the token's line.** An earlier node cannot parse that line, and grants nothing. In a second file, it would grant everything.
- **Another scope is another `TokenState`.** Streams end as on a revocation, so a query is checked once and not for each delivery.
- **Appending a type does not imply reading it.** A condition shows whether a tag has events, and a Conflict can carry them.
- **An admin cannot be limited to types.** It can add a voter or take a backup, so the limit would be a false comfort.
- **`rules` is a grant between `append` and `admin`,** and also manages consumers. Taking rules away from `admin` would have broken existing tokens.
- **A rate is for each node.** One for the cluster needs the nodes to talk, or a fixed share that starves a client with one home.
- **A group may overdraw the rate,** and later requests wait for it. Otherwise a group larger than the rate could never pass.
- **A key's events are read to learn their types.** The index has only its positions. Only a scoped look-up or abandon pays for this.
- **A closed key hides its tag and balance,** and is not refused. The log does not keep a declined append's types, so the node cannot tell whose key
  it is, and a client must be able to settle its own. A resend that names the tag gets the whole reason.

## What was nearly missed

- The status names the hottest tags, each rule's fullest ones, and the last declined follow-up. Every client needs the status, so those are left out.
- The test of all calls found that UmaDB's protocol answered a denial as `INVALID_ARGUMENT`.
- Our own views read "the next event of any type" to measure their lag, which a scoped token is refused.

## What a scope does not hide

The head, and so the log's pace. Whether a key is in use. The rules, and the names and lag of consumers in the status. A balance that declines
the token's own append. A token can also close an unused key that it guesses, since nothing says whose that would have been.
