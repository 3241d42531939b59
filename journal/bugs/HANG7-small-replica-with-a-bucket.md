# A small replica outgrows 200 MiB with a bucket

**Found** by an independent check of buckets. **Still open:** `s3-small-replica-with-a-bucket-outgrows-200-mib` in `lab/known-bugs` shows it.

**Cause.** The AWS library brings 1,762 of the process's 10,058 classes. Beside 60 MiB of heap lie 44 of classes, 8 of symbols, 18 of compiled code
and 47 of mapped files.

**Tried,** with the script's load, on replicas side by side on three cores. One run each.

| Flags | Peak, MiB | Cost |
|---|---|---|
| As they are | 213 | |
| `C1MaxInlineSize=10`, `C1MaxInlineLevel=3`, `CompileThresholdScaling=5` | 202 | 8% fewer old events read |
| Those, and a heap that starts at 24 MiB | 201 | The same |
| Those, no class archive, and 12 MiB for code | 199 | The same |
| 10, 3 and 10, and trimming each second, alone | 203 | Not measured |
| 6, 2 and 15, and trimming each second | 198 | 17% more processor time, and 25% fewer old events read |
| Those, with no class archive, or none of its relocation | 198 | The same |

None was kept. The best leave 2 MiB, with a bucket that has no TLS, and the tests of small nodes were not run to their end with any.

**Next.** Signing GET and LIST without `S3Client` would leave out most of those classes. With the second row, that may be enough.
