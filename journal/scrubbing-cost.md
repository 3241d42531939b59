# What the scrubber costs

## The problem

It took 8 µs of an append in [the baseline](baseline.md): a third of a core on each node, where the guide promised a tenth. We guessed at hashing. A profile gave the log's checksums and hashes 8% of that,
and the audit of the index 92%, two thirds of it look-ups. Once batches were compressed, the same 16 MiB/s meant decompressing and hashing four times as much, and the log alone took 6 µs.

## The audit

It shared the checksums' rate in bytes, though a byte of it costs about a hundred times as much, and [its rests were too short](bugs/audit-takes-a-third-of-a-core.md).

| Option | Verdict |
|---|---|
| Only mend the rests | The checksums take turns with the audit, so damage would be found three times later. |
| Look up a sample | A wrong filter would outlive most audits. |
| **A budget of time of its own** (`AuditBudget`) | Chosen. Checksums no longer wait for it. It gets a tenth of the time, a fiftieth in a rush, and a two-hundredth if nothing was flushed since it last passed. It no longer hurries after a start. |

The price: under a load that never falls below 20,000 events a second, an index that is wrong with right checksums is found five times later than at a tenth. New files are read back when they are written, whatever the load.

Alone, it took the scrubbers of three voters from 4.4, 3.7 and 3.6 µs an append to 2.0, 2.0 and 2.1, in [the same six runs](replication-cost.md), before batches were compressed.

## Compressed batches

The offset index notes each payload's checksum, from the write or from a scan that hashed it. A batch that still has that checksum has not changed, but for one chance in four billion. So a pass in the background hashes one compressed batch in 16, at random,
and the whole segment if anything differs or the offset index is gone. Headers' links are checked as before, and `verify`, repairs and copies hash everything.

Its pace counts plain bytes. So a pass over the same events takes the same nine days in either format, and reads a quarter as much.

With both changes, the scrubbers of three voters took 0.99 µs an append in one full on-sale. Two thirds of that was the audit.
