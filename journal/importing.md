# Importing a history

## The problem

A team that already has 30 billion events had no way to bring them. Appending them would take 42 hours, by extrapolation, and replace their timestamps.
A spike wrote them as a backup at 478,000 events a second, but `restore` would then have needed 14 hours, and each voter up to 22 more to replay and
index the log. [The guide](../docs/importing.md) says what happens now. The options below were weighed by argument, unless they have figures.

## What is written

The import runs the node's own log and index, offline, and the cluster is founded as [after a restore](backup.md#how-a-restore-becomes-a-cluster). Two things were missing.
Each event always had a timestamp of its own in the log, and a key was always optional there, so the format did not change. But Raft read a restored
log from its first entry. All founders have the very same log, so they now begin with a checkpoint at its end. A restore gains that too.

## How the other voters get it

| Way | Verdict |
|---|---|
| Found one voter, and add the others | [Copying files](copying-files.md) needs two other voters, so the second would fetch entries and index them, after the cut-over, with one disk holding all. |
| Let a node take one voter's word in that case | An index with one posting missing would then be on every voter, and each would vouch for it with the same digest. |
| A protocol of its own between importers | A second network service, with certificates, for what `rsync` does. |
| **Copy the folder before the founding, and check each copy against its own log** | It keeps the rule that an index's digest comes from someone other than its source. The hours are spent before the cut-over. |

Checksums already find damage in transit. The check is for a fault in the one process that built the index, which is why it computes the digest again and
does not trust the stored one. `ImporterTest` plants a wrong key together with a digest that matches it. A check that an operator may skip would be skipped,
so the folder remembers the inode and birth time of one of its files, and a node refuses a folder in which those have changed.

## The hash depends on the events alone

The last step of a cut-over must be short, so each voter takes the last events by itself, and `init` compares the hashes. If a run's end closed a batch, voters that
had met a bad line, or had taken the same events in other portions, would differ for good. So a batch ends only when it holds 64 KiB, and the next run reopens
the short one at the end. While that is out of the log it is kept in a file, since the next source may not have its events. The index cannot take anything back, so it never gets the
short batch, and neither does the checkpoint. A node indexes that one batch once it has a history.

## No bookmark

| Way to resume | Verdict |
|---|---|
| Remember a file and an offset | A pipe has none, a gzip file cannot seek, and a source that has changed goes unnoticed. |
| Skip as many lines as the log has events | The same blindness. |
| **Compare every line that falls within the log** | One mechanism for a kill, a grown source and a changed one, and no second state to keep in step with the log. A source may begin in the middle, which spares the rereading. |

## The format

| Way to mark an append | Verdict |
|---|---|
| One append a line | Not what `read` and `tail` print, and lines of up to 50 MB. |
| Neighbouring lines with the same key | A source that breaks off looks complete, and the same key twice in a row looks like one append. |
| **The first event has the key and the size** | It is what the log stores. |

A timestamp that goes backwards is an error unless the operator asks for it to be raised. The original is not put into the metadata, because a resend must have the same metadata to be a duplicate.
A key that is used twice is an error too: the import cannot know whether the old store holds a repeat or a clash.

Reads never show keys, and whoever knows a key can send with it, so `read --export` is for admins and fetches batches as a backup does.

## Figures

8 million events from [a generator](paths/import-source/Source.java) (`java Source.java 8000000 260 v7`): 3.9 GB of JSON in the page cache, 2.8 GB of log and 0.2 GB of index, with three tags an event and
a key for each append of 1.7 events. They ran on 8 cores of a busy virtual machine of 32, whose disk took 640 MB/s with syncs. The whole time includes the JVM's start and about 2 s of saving the index.

| | Whole run, s | Events/s while importing | Processor time, s: user + system |
|---|--:|--:|--:|
| Hashing on the serial thread, two runs | 14.2, 15.4 | 770,000, 740,000 | 52 + 6, 50 + 5 |
| **Hashing on a thread of its own,** two runs | 10.2, 10.4 | 1,090,000, 1,110,000 | 50 + 4, 52 + 4 |
| Random keys, three runs | 19.3, 19.2, 14.4 | 470,000, 490,000, 740,000 | 58 + 48, 54 + 53, 56 + 26 |
| From gzip, one run | 18.0 | 560,000 | 55 + 35 |
| The same source again, only compared | 8.3 | | 26 + 10 |
| Its last 1,000 lines again | 1.2 | | |
| `--check` | 11.3 | | 14 + 4 |

26 million events of 100 bytes (`26000000 12 v7`) took 27.4 s in one run, at 1,060,000 a second while importing, and 112 + 58 s of processor time.

The system time varied tenfold, also between runs of one source, and its cause was not found. So the two slow rows may say more about the machine than about keys or gzip.
One voter was ready on the result 2.3 s after `kestrel up` was typed, its founding included. The parallel collector paused for 1.2 to 2.5 s of a run, and G1 for 0.4.

*Wrong guess.* That the log's cursor could begin within a batch, as its comment said. No caller had asked that before the export. Its test passed all the same, because the
head that it made up had the hash zero, which a node that still has the first batch in memory takes for the start of the log.
