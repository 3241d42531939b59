# A manual of half the length

**The problem.** `docs/` had 46 pages and 68,449 words. It explained vouching on 22 of them, mixed builds in its figures, and had no
one place for an operator whose cluster had stopped.

**The result** is 22 pages and about 35,000 words, in three parts. **Not all of the difference was cut.** About 19,000 words moved beside
the code, where a release does not ship them, and about 15,000 went.

| Option | Verdict |
|---|---|
| Tighten every page where it stands | The text was dense already. It would have become cryptic long before it was half as long. |
| Drop the inner workings | They are limits and reasons that still hold. |
| **Say each thing once, point to `--help` and the API's schema, and move what no user acts on to its module** | Taken |
| Move every recovery step to one page | The steps of a restore and of a promotion stay with backups and the second region, where reproductions read them. The table links to them. |

## Using it

- **Using it** went from 14 pages and 23,885 words to 9 pages and 13,906: guarantees 2,681, modelling 2,364, api 1,925, client 1,854, consumers 1,357, views 1,163, picks 1,002, follow-ups 881, compatibility 679.
- **5,500 words moved** to modules' READMEs. 2,071 are the guides to Spring (1,222), Axon (666) and JUnit (183), nearly word for word.
- The other 3,429 are thresholds and inner workings: the node's consumers, follow-ups and clock (997), the gateway's admission control (952), the Java client's failover and flow control (815), and views' transactions and locks (665). A release ships none of these.
- Forgetting and the cost of queries joined modelling, the present state joined picks, reads by time joined api, and tracing joined client.
- **About 4,500 words went** as repeats or by tighter wording. The largest were the tables of HTTP fields and gRPC's details, which openapi.yaml and the .proto files have, and each client's spelling of picks and follow-ups, which its README has. The promises' column of costs became one paragraph.
- Also dropped: a Java example of a read by time (two method names replace it), the microseconds of an index scan, and the remark that one append stopped UmaDB 0.7.8.
- **Promise 11 was untrue:** it said that a crowd slows no other append, and `storm` measured 5 to 10 times. A first rewrite said "blocks", which a second reader found weaker than the promise. It now keeps the demand, says what holds, and names the rest as a known issue.
- **Promise 15 said five seconds for a "much slower" voter.** By the code that holds from sixteen times; from four times it takes up to six seconds more. The promise now gives both.
- Declined's definition left out picks, and a handler that was "passed over" read as if a later message could start beside it, where only its own is tried again. "Confirm" is now only the worker's call, apart from the command `confirm-clock`, and "turn" is gone.
- The checkout's, the workers' and the other tested blocks are unchanged. `ApiGuideTest` now requires ten requests of api.md where it required four, and one of them, a read, is new.

Promises 11 and 15 now say what holds. That is less than the contract asks, and the README lists the gaps as bugs.

## Running it

- The operator's 21 pages had 28,327 words. They are now nine pages with 15,285: operations 2,947, recovery 2,858, membership 2,386, security 1,692, importing 1,352, archive 1,284, capacity 1,147, monitoring 919 and second-region 700.
- About 4,540 words moved. The chart's README has 1,100. The READMEs of the modules have the inner workings: node 2,010 (healing, copies of cuts, replicas, how a spare joins), consensus 630, index 240, archive 235, gateway 130, cli 120 and log 80. The fleet's plot is in read-replicas.md.
- The other 8,500 or so were dropped: repeats (vouching, restoring and an accepted loss each stood on several pages), the table of commands and the ancestors' fields (`--help` and openapi.yaml have them), and about half of the metrics (each has its description in `/metrics`).
- Also dropped: what the console shows on its face, messages that state their own remedy, the tag summaries' sizes at 100 billion events and disk reads for each kind of look-up, some fine points of scopes, and how a scoped token fares on releases that cannot run beside this one.
- Recovery is one page, which begins with a table of what has happened, what to run and what is lost. Ten source files' messages, and the alerts, now name it. The numbered steps of a restore stay in operations.md, where reproductions read them.
- Untrue: healing.md said that Kestrel never reads files named `damaged`, so they could be deleted. `salvage` reads `log/damaged/`, which can hold the only copy of a batch. Recovery now says to salvage first.
- Untrue: replicas.md said that the TypeScript client sends its reads to a voter, while zones.md had it prefer replicas. It sends subscriptions and scans to replicas.
- Too strong: "within 200 MiB" for a small replica does not hold with a bucket. The message about a seal that proves a lost commit pointed to membership.md, which only said that the node says what to do. Recovery has the steps now.
- "Confirm" now means only that a leader has committed an entry that names a process, apart from the command `confirm-clock`. "Turn" is not used. The README's sizes and true refusals are stated in operations, membership and recovery.
- Each old page was compared with the new text, and by a script for every word in backticks. That put back about 700 words. A second reader found three more: copies may be deleted, a voter beyond the fork point can carry on, and a voter that has agreed to a vouch leaves the old history.

## Understanding it

- The architecture took in the glossary's terms for users, and the index, catching up and the rules of voting in brief.
- About 9,000 words moved: the benchmarks and the fault run to `lab/harness`, the eleven rules of voting, the copying of files and the
  server's own terms to `server/`, and the table of modules and what is not built to `CONTRIBUTING.md`.
- Earlier checks' results went to [the journal](earlier-verification.md), and so did the changelog's lists of earlier builds' fixes.
- The README's known issues lost the sizes and true refusals, which the guides now state.
