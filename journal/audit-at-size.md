# Auditing a long index

## The problem

The audit that an index needs after an upgrade or a dispute ran on one thread, at 0.15 to 0.6 million events a second.
For 30 billion events that is up to two days, in which the node serves nothing. Only its pass over the index's entries
could resume. The audit in the background takes weeks at that size and saved no place, so a node that restarts every
fortnight never finished one.

## The first audit: four stages of numbered parts

`AuditStage` checks parts side by side and takes their results in order, so a saved place is always a prefix.

| Stage | Cut at | What makes the seams safe |
|---|---|---|
| Proofs of the tables | Tables | |
| Entries | Every 65,536th key of each table | All checks are sums. A range must begin where the last ended, and the files' state is compared again at the end. |
| The log | The end of the batch that holds every 65,536th event | Each batch must chain, also across a seam. |
| Tag summaries | Every eighth partition of each run | A range reads whole partitions, its neighbours' names included, so no entry escapes the checks of order and reach. |

The log's digest is a sum, but not a free one: a type's code is the order of its first event, and the rules depend on
every change before. A part takes the index's word for the codes, and notes the order in which it met them. The owner
replays that into its own table, so a permuted table is still found. It also reads again the few batches that change
rules. A list of those batches in the saved place would grow with the log, so the place holds the rules themselves. If
they pass a 128th of the heap, the log's part is not saved.

A place names RocksDB's identity of the index, the kind of audit, the checkpoint and the sweep's mark. The summaries'
part also names the runs. A start that finds unknown tables deletes it, as before.

A disputed index still gets a real look-up for each key. The tables' proofs would be cheaper, but a dispute says that
something is wrong which the usual checks missed.

## The background audit: pin the tables

Flushes and sweeps go on beside it, and a sweep moves postings from one range of keys to another. So sums that were
taken before and after a restart do not add up.

- *Sum the live files as of a position.* It would need no old files. But closed keys, rows and rules have no position,
  and each term's blocks would have to be read with its tail. That is another check, with other blind spots.
- *Hard links to the tables,* in `index/audited`. They hold the same files that the snapshot held before, and the check
  stays the same. This was chosen. An index of under a million events is not pinned.

The links go when the entries have been read, when the disk fills, and when the index is opened unchecked. If a pinned
table cannot be read, the audit begins again on the live ones, so damage to a file that no longer answers costs no
rebuild. The log's digest is saved too, so a restart no longer makes the next audit read the whole log. The pace is
unchanged: one thread, within `AuditBudget`. Its verdict marks nothing as checked.

## Measured

One run of `bench recovery --scale 0.1`: 10 million events, on 4 cores that other work kept full. These are no figures to
quote, and the old build was not run beside it. A plain start took 5.1 s, one with the upgrade's audit 10.1 s, and one
with a dispute's 20.9 s. After a kill at 12.6 s, the rest took 11.8 s with its start. A restore served after 24.1 s, of
which the command took 6.5: most of a restore from a backup is the building of the index.

## A copy in place of a disputed index

A dispute's audit reads the index with a look-up for each key, and then the whole log. It may end by showing that a copy
is needed after all. So a disputed index now counts as none: the node copies another voter's, which a second voter's
digest must confirm, and the audit waits meanwhile. With fewer than two other ready voters no copy begins, and the audit
goes on as before. The price is the diagnosis, since nobody learns whether the index was wrong. It is kept in
`index.damaged`. `DisputedIndexTest` holds the audit back, so that only a copy can pass. It was not timed.

The copy of an index used to begin with the last 512 segments, "since it is no use before then". But its check takes as
long as the copy of the log (3 and 2.4 hours at 30 billion events, extrapolated), so it now begins with the first. The
node then has more events to index afterwards. No test has over 512 segments, and the gain was not measured.

## A restore that resumes

| Option | |
|---|---|
| Save a place beside the log, with the digest and the rules so far | No second reading. But the place must be believed, and it is one more file that can disagree with the log. |
| Read the source again, and skip the writes | It saves nothing from a bucket. |
| **Read the kept log in place of the segments that it covers** | Chosen. The kept batches pass the same steps as fetched ones, and the name of the next segment proves them all by its hash. |

A kept log with other events is refused, and never cut. Only batches without events are dropped, as the rules of an earlier run.

## Not done

- A restore reads, writes and sums on one thread, and a node builds the index that a backup lacks on one. So 4 million
  events a second are out of reach. It would take an index that is built in ranges. The index of an archive is fetched afresh after a kill.
- A restart repeats the tables' proofs until the entries have all been read.
- `kestrel verify`, and the audit after a failed comparison, run beside the buyers on one thread, and begin afresh.
