# FIX19. Index files grew without bound, until a checkpoint outgrew one PUT

**Found by** an independent check of the archive, with a bucket that limits an object's size.

**Cause.** RocksDB cuts a merge's output into tables only on a level below 0, and no run can sink below an older one. A large merge
began with the newest runs, so it held every level for as long as it ran. All that was flushed meanwhile was merged within level 0,
into one table. That size also bounds a merge's memory, pinned filters, copies and the archive's temporary folder.

**Fix,** both parts in `MergePlan`:

- A merge into level 0 takes at most one table's worth. A larger one reaches down to a level, or takes less.
- A merge of over 8 tables' worth leaves out the newest runs, up to a sixteenth of its bytes. Their levels stay free.

A large table that an earlier build left in level 0 is cut by the next merge that takes it. The status now says that the bucket's limit is
too low, if it answers `EntityTooLarge`. Uploading in parts was not built: it would mend only the bucket, and a segment is below 5 GiB too.

**Options,** on `MergePlanTest`'s model of sizes: 4,000 flushes of 10 to 50 MiB, tables of 128 MiB. Each cell is the mean number of runs, and
how many times the flushed bytes were written again. A column is the threads, and the MiB that each merges between two flushes. Nothing was timed.

| | Largest table, MiB | 2 × 400 | 3 × 200 | 8 × 100 | 2 × 5,000 |
|---|--:|---|---|---|---|
| Before | 241 to 13,207 | 15.1; 4.29 | 19.1; 4.53 | 33.4; 3.85 | 12.1; 4.35 |
| The first part alone | 128 | 16.6; 5.80 | 21.1; 4.91 | 35.5; 4.92 | 12.1; 4.35 |
| Leaving out a quarter, above 8 tables | 128 | 14.4; 5.83 | 15.0; 5.97 | 17.7; 6.06 | 12.7; 6.22 |
| An eighth | 128 | 14.0; 5.06 | 15.1; 5.22 | 17.6; 5.13 | 12.3; 5.17 |
| **A sixteenth** | 128 | 13.8; 4.55 | 15.5; 4.76 | 19.0; 4.68 | 12.2; 5.01 |
| A sixteenth, above 32 tables | 128 | 13.9; 4.50 | 15.7; 4.15 | 20.8; 4.75 | 12.1; 4.29 |
| A sixty-fourth, above 8 | 128 | 14.2; 4.10 | 17.2; 5.24 | 27.1; 4.43 | 12.1; 3.86 |

So merges write 5 to 22% more, and a look-up asks fewer runs when they are slow. A bound of 32 tables writes less, but such a merge would hold level 0
for about seven minutes at a busy node's pace. The first guess, a quarter, was the dearest.
On a log fifty times as long, [an independent check](../check-of-follow-ups.md#merges) found 10 to 56% more.

**Test.** `MergePlanTest` failed in all four cases before.
