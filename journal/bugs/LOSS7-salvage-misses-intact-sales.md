# Salvage missed intact sales, and said nothing

**Found** by independent checks of copies, replicas and the second region's runbook, on real processes. The last four rows came from reading.

| How it showed | Cause | Fix |
|---|---|---|
| One bit in a copy's mark or in a length hid all later batches | `CutFile` believed bytes that have no checksum | `CutReader` believes only hashes. It searches for the next batch, and then tries the bytes in between, so a damaged length costs nothing. |
| A small replica's dropped events were left out, with exit code 0 | Gaps were looked for only between two batches | The hash chain is followed from its origin, which also shows a missing batch of records |
| "Take the longest" chose six events that never committed over two acknowledged ones | The guide took the old logs for prefixes of each other | It says to salvage all, and the command prints the term in which a log ends |
| `read --export --at-least 0` needed a majority | It read the rules apart, and fresh | They come from the batches |
| Intact batches beyond a break in the chain, or beyond damage after the last known sync, were left out | Salvage ended the log where a starting node would | `LogSalvage` reads every segment to its end |
| A copy lacked unreadable entries at its ends, with exit code 0 | Nothing marked them | The copy has a marker in their place |
| A folder with a `lost` copy gave exit code 0 | The copy was only mentioned | It counts as left out |
| A fresh export could lack the last records | Only the head's position was fresh | The last page is fetched fresh |

*Wrong guess.* At first the command printed the term of the last batch. A later leader's no-op can commit an older batch, while a rival holds an uncommitted batch
of a term in between. Only the last entry's term orders two logs.

**Not done.** The command does not say how far a folder knew its log to be committed. That lags the clients' answers, so it could not rule an event out. `log/damaged/`
is [read too](salvage-overlooks-what-was-set-aside.md).

**Cost.** A copy with a marker shows as damaged to `d09e3105`, which still prints the rest.

**Tests.** `CutSuffixesTest.aFlippedBitCostsAtMostTheBatchThatItIsIn` and `aCopySaysThatItsLastBatchCouldNotBeRead`, `SalvageTest`, and
`ExportRoundTripTest.anExportThatAcceptsAnyLagNeedsNoMajority`.

## A script that lost its verdict

`copy-one-bad-bit-hides-the-rest-of-a-cut` came to say "nothing was cut". It kills both followers and then appends, but a leader now
writes nothing that [a second voter has not checked](commits-rested-on-one-index.md). Its log had none of the late appends, so nothing was lost.
The copy in `lab/known-bugs` has five voters, and leaves the leader one follower.

That copy too gave no verdict at times, though five runs in a row on e82adefd had one. It sent its appends by the clock, after killing the majority, and
looked for the cut at once. It now freezes the majority, waits for each batch to be in the log, and waits for the cut's final name. It shows the bug on
d09e3105, and passes on e82adefd.
