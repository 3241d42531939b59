# A failed export passed for a whole one

**Found** by reading, in an independent check of the runbooks. An export failed before its first line, in a pipe to
`import --expect N`. If only rules or closed keys were new, the count was right, and the import exited with 0 without them.

**Cause.** An empty source is right for another store's exporter, so `--expect` allows it.

**Fix.** A failing export prints a line that no import takes. One that is killed cannot, so a script still needs `pipefail`.
The guide's filter uses `sed`, since the same check saw `jq` 1.6 round a large `atMost`.

**Test.** `SalvageTest.fromTheCopyThatAReadReplicaKeptOfThem`.

## One that was killed, or split by hand

`more` showed only a cut before a record. A cut before an event needed `--expect`, the guide's filter removed `more`, an export that
was killed before its first line passed with `--expect`, and a piece of nothing but records could be skipped between two runs.

**Fix.** Every line says what follows it: `more`, or `moreEvents` as true or false. The filter leaves a stub of each line that it drops.
The file `import/source-end` remembers that the source is an export, which is never empty. [Another](killed-import-forgets-a-record-is-due.md) remembers where a run lacked a record.

Not taken: an opening and a closing line. A middle piece has neither, and programs that take every line for an event would break.
`moreEvents` stands before `number`, so the earlier filter still works. A matching `--expect` waives it, for filters that drop events.

**Test.** `BrokenOffExportTest`. All four cases were seen to fail. It also shows that a rerun prints its count of rules. No guide uses `jq`.

**Cost.** 18 bytes a line. A run on a piece that is not the last exits with 1, unless it has `--expect`. An empty first source is refused.

**Left.** The lines of `d09e3105` have no marks, and look like another store's, so one that lacks its last line of rules passes.
Without `--expect`, so does one that lacks its last events. `BrokenOffExportTest.oneOfThePreviousRelease` is the expected failure. What is left
of such an export is byte for byte the whole export of a shorter history, so no check can tell. Demanding `--expect` of every source without marks would
stop each exporter for another store and each catch-up run, and still miss the line of rules, which takes no position. The guide's last run has it.

A `salvage` that fails prints `exportFailed` too. One that leaves something out ends on `"moreEvents":true`, so it is imported only with `--expect`. `SalvageTest.fromAFolderThatWasGivenUp` has both,
and was seen to fail without each.

An independent check gave an empty file beside a whole one, and it passed. Each file of an export must now have a line.
`BrokenOffExportTest.evenBeforeItsFirstLine` was seen to fail without that.
