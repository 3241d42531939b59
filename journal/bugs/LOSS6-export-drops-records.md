# Export, salvage and import dropped rules, closed keys and consumers

**Found** by an independent check of the documented limits and the runbooks, on real processes. After `read --export` or `salvage`, and `import`, all with exit
code 0, a Declined order committed, a seat sold twice, and a consumer was gone with its open work. An old export of nothing but rules removed a newer rule.
`{"rules":null}` removed them all. The guide offered `read --json` as a source, which has no follow-ups, so every hold was stranded.

**Cause.** Export and salvage each chose which control records to print, and printed only the ends of follow-ups. Rules came as one last line, from a separate
fresh read, with no place in the log. The parser chose a line's kind by its first field's name, null or not.

**Fix.** `HistoryLines` prints batches for both commands, through the exhaustive switches of `SourceRecord.portable` and `RecordFormat`. Each record says where it
lies, and the import compares records in an overlap as it does events. [The design](../exported-records.md) has the options. A line's kind follows from its
fields that are not null, in any order. The guide names only `read --export`.

**Cost.** An export with any closed key, rule or consumer has lines that are no events. An imported batch ends where an event follows a record, so such a log has
up to as many batches as its source, and an export with ends of follow-ups gets another hash than from `d09e3105`. The speed was not measured.

**Left.** Two files of `d09e3105` that end at the same event do not show whose list of rules is newer. [The import asks](older-export-undoes-newer-rules.md). What that build left out
of its files cannot be brought back; each run says how many rules it has.

**Tests.** `ExportRoundTripTest` makes random logs, and asks the source and the import the same questions. `ImportedRecordsTest` has overlaps, old files, nulls and
bad lines. `ExportedFollowUpsTest` imports an export of `d09e3105`, and `ImporterTest.recordsSurviveAPowerCutAtAnyMoment` cuts the power.
