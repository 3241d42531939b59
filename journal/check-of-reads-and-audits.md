# An independent check of balances, reads by time and the audit in parts

No wrong answer was found, and no way for a wrong index to pass.

## Balances and times

One run of 80 s had three voters and a replica with a heap of 60 MiB, on a very busy machine. A quarter of 30,000 tags had about 1 KiB, and others lay on both sides of U+FFFF.
The rule changed 180 times, between two counts and a sum. The leader was killed three times and the replica once. Three of eight readers were slow.
Each answer was then held against a replay of the 147,607 events. No call failed.

| Answers | Each had |
|---|---|
| 476 listings of up to 19,859 tags, at 365 heads | The replay's rows in order, a head that reached every append acknowledged before the call, and a rule as new as any acknowledged before it |
| 2,016 reads and counts by time | The replay's events, and such a head |
| 24 subscriptions, with starts spread over the coming run | Exactly the events from their time on |

By reading only:

- **A bookmark's rule** passes the same check of scope as a stored one, before any page. `ScopeMatrixTest` has that case. The refusals that come earlier name only what any reader may list.
- **A shared head** is keyed by the whole rule, and is never before the head that the caller's own consistency reached. A rebuilt index shows no earlier view.
- **A vouch or restore.** A client has seen the head from its first page on, so it moves only to a history that kept it. After a loss it makes no such call.
- **`decide`** takes no times in any client: a fact is made from a query alone. The two fast parsers leave a time to the full one.
- **Packed counts** are not underneath. A listing reads tails, and uses look-ups only for types that have no code.

## The audit

A disputed voter with that log was killed in its audit, and passed after its restart. So did the replica, in three parts of the log. Neither rebuilt its index.
The seams, the type codes, the retry of a part and what a saved place names were read, and no gap was found.

A node of 1.1 million events in format 5 was killed with its tables pinned. The previous release opened that folder and answered, and so did this one afterwards.
The previous release leaves `index/audited` for good, so the guide to upgrading now says to delete it.

No test of a whole node pins tables, since that begins at a million events. So the threshold was set to 0 for one run, with a save every 50 ms. `DamageMatrixTest`, `HealingTest`,
`DamageAtStartTest`, `DisputedIndexTest` and `IndexOnAFullDiskTest` passed. How many of their audits pinned was not counted.

Not tried: a power cut while tables are pinned, a made-up name at a seam of the summaries, and balances across a real vouch.

## Changed tests

- **Paging by cursors** is as strict. The checks for gaps and of the head remain, and a wrong cursor would fail them.
- **Telling a refusal from an empty answer** was stricter in demanding 200, but looser in asking again after any 503. A node answers so too when a call trips over a bug,
  or takes its data for damaged. Those two now fail the test.

27 logs of another Raft library had been committed with a change to balances. They are removed.
