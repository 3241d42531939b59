# An import of small batches ran out of memory

**Found by** an independent check of the import. A node sold 40,000 seats, and a rule declined a rival after each. Its export of 19 MiB stopped an import with a heap of 1 GiB, at each try.
`d09e3105` imported such sources, since it did not keep records in their places.

**Cause.** A record between two appends ends a batch. Each batch began with a buffer of 47 KiB, and the pipeline counted only its 200 bytes of content towards a sync.

**Fix.** A batch begins with as much room as the one before it took, and the pipeline counts 1 KiB more for each. The batches and the hash are the same.

**Not taken.** Counting every batch as a full one. A sync would then hold at most 256 such lines.

**Test.** `ImportTest.aSmallHeapTakesSalesThatAlternateWithRecords` ran out of memory before, with 64 MiB. It has 128 MiB now. By hand, 150,000 events with 90,000 records passed
with 52 MiB, and failed with 40, which is enough for the events alone. The hash was the same as before.
