# A failed export passed for a whole one

**Found** by reading, in an independent check of the runbooks. An export failed before its first line, in a pipe to
`import --expect N`. If only rules or closed keys were new, the count was right, and the import exited with 0 without them.

**Cause.** An empty source is right for another store's exporter, so `--expect` allows it.

**Fix.** A failing export prints a line that no import takes. One that is killed cannot, so a script still needs `pipefail`.
The guide's filter uses `sed`, since the same check saw `jq` 1.6 round a large `atMost`.

**Test.** `SalvageTest.fromTheCopyThatAReadReplicaKeptOfThem`.
