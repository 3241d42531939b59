# Metrics and the console

The commit path has about a microsecond an event to spare, and a read replica has 200 MiB. Watching must fit in both. The
options were weighed by argument, not by measurement.

**Count in the node, and describe at the scrape.** A Micrometer timer on every append would read the clock twice and update
shared buckets. Instead a call adds to one `LongAdder`, and about a thousand calls a second are timed. A fixed one in 64
would leave a quiet node's plots empty, so the stride follows the load, and each sample counts as often as the stride, which
keeps quiet seconds from outweighing busy ones. The counts go into the node's status. `/metrics`, the console and
`status --json` all read that, so they cannot disagree, and Micrometer is loaded only at the first scrape.

**The node asks the other members, not the browser.** Appends go to the leader, so a follower's own figures would make a
blank console. A page that asked every node would need cross-origin rules, and a route to and a trusted certificate for each.

**The live tail polls.** A subscription to everything is 200,000 events a second on a big day. Asking for the newest 25 twice
a second costs the same whatever the load, and a person can read no more.

**No framework and no build.** The page is a few small modules. Text becomes DOM nodes through one helper, and the content
policy forbids inline scripts and turning strings into markup, so a hostile event would have to beat both.

## Investigating

A new user could not ask the console why an append had conflicted, or go to a position, key or time. These options too were weighed by argument.

| To explain an append | |
|---|---|
| In the browser, from `/v1/read` and `/v1/rules` | It needs no route. But it would repeat the strict parser, the size checks and the matching in JavaScript, and fetch up to 100,000 rules. |
| A dry run in the sequencer | It cannot disagree with the store. But it puts a switch into the serial step, lets readers load the leader, and stops at the first failure. |
| **In the gateway, from ordinary reads** | Chosen. It shares the parser, `Limits` and `Limit.allows` with real appends, runs on any node, and cannot write. |

The price is a second statement of the order of checks. `ExplainTest` explains 600 random appends and then sends each one, and requires the same answer, clause, rule, tag and balance.

**A time is found by a binary search from the browser,** since timestamps never decrease. That is 35 reads among 30 billion events, and needs no index.

**JSON is laid out from its text.** `JSON.parse` and `JSON.stringify` would show the order number 12345678901234567890 as 12345678901234567000.

**The plot drew 10 s for a wait of 5 s,** because one bucket went from 2.5 s to 10 s, and a 99th percentile lies near the top of its bucket. There are now 33 bounds in
place of 19, and one is at 5.25 s, because calls that time out gather just after 5 s.
