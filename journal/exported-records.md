# Records in an export

An export [lost all that is no event](bugs/LOSS6-export-drops-records.md). Carrying records had to keep what [an import](importing.md) promises: no bookmark, an
overlap that is compared, and a hash that does not depend on the runs. The options were weighed by argument; none was timed.

| Question | Option | Verdict |
|---|---|---|
| What is printed | The state at the end | Every `--after` export would repeat all closed keys. Salvage has no state, and an old file could overwrite a newer one. |
| | **Each record, with its position and its number there** | One code for export and salvage, and one rule for overlaps |
| Where an import keeps a record's place | A row of counts in each batch | A new thing in the log, and an export of the import would have to know it |
| | **End the batch before the next event** | That is how a leader's log looks, so an export of the import has the same lines. It costs smaller batches. The index must not get the last short batch, so it follows the log's sync and holds one back. |
| Consumers | Lines for definitions, acknowledgements and parked messages | Readable, but a second codec for every row, which the next kind of row would miss |
| | **The rows' bytes** | They name only positions, which an import keeps. A node trusts them, so each line has a checksum and its entry format. |
| Follow-ups' rows | **Worked out again** | A row names a range within one batch, and batches differ |
| A source that breaks off after its last event | A closing line | Other stores' exporters have none, so it could not be required |
| | **`more` on each line that a record follows** | With `--expect`, any cut is noticed |
| A list of rules with no place and no event | Refuse it | Files of `d09e3105` that only add a rule would stop importing |
| | **Refuse it if it undoes an earlier run** | `--after` overrides that |
| The history before a copy in `cut/` | The export's lines before the copy's first position | They include records from after the fork, such as the closing of a key that the copy commits |
| | **`read --export --until HASH`** | The copy's first batch names that hash |

A copy does not know how many records came before its first, so those have no `number`. At the start of a source, the import aligns such a line with the first
equal record that it holds at that position. A wrong alignment ends in a refusal.
