# A restore, a promotion or an import states what it may lose

Four known issues had one cause. A copy of a history cannot show what came after its end, and each command guessed.

| What was lost in silence | The guess | Now |
|---|---|---|
| A first rule that was newer than the copy | No rule in the copy, so the cluster had none | `--rules`, `--keep-rules` or `--no-rules` is always needed to replace a cluster |
| All that followed a restore, or 23 hours of sales | A replica that followed within a day is current | `promote --lost-at` |
| The end of an import | A pipe that ends has ended | `init` needs an export's end mark, or `--expect` and a word on rules |
| A copy's earlier histories | No `histories/`, so a first history | Without a mark that proves that, nothing carries on |

The operator knows each of these, or can find out. So the commands ask, and refuse without an answer. An answer can be false,
but that is then an operator's act.

## Rules

[This was built before](paths/rules-always-stated/README.md), and taken out since it stopped old runbooks. Those may now change. It removes
the search for a rule, which read a whole log or archive once more.

## The time of the loss

A replica is promoted if one of three things is no older than a minute before `--lost-at`: the time at which it last had all that a
leader had, its last batch, or the archive's last batch.

- The first is in the file `followed-at`, renewed every ten seconds. It was meant to go into the file `replica`, but e82adefd reads
  any bytes after the voters there as a lineage. It replaces that file's time of modification, which a copy renews.
- It is the time at which the replica was *current*, not at which it had a parent. One that came back just before the loss, with hours
  to catch up, is refused.
- The last batch was added for folders that e82adefd has left, and for a replica that is killed before its first note.
- A `--lost-at` that is too early is not noticed. Refusing a replica that followed after it was weighed and dropped: an operator with
  a rough time would be refused, and would then copy the replica's own.

The times come from the replica's, the leader's and the operator's clocks, so a clock that is ahead by some time hides a silence of as long.

## The end of an import

A run that shows the end writes the log's head into `import/ended`, and any other run empties that. Each founder compares it with its
log before it pledges. Runs that catch up stay as they were, so the refusal comes from `init`. The stated rules become records after the last
event. A run that states rules passes over the changes of rule that lie last in the folder, or it could not be repeated.

A run now notes at its start that a record may follow the folder's end, and takes that back when it ends in order. So after a kill that
wrote nothing, any other source must overlap. At first that held for the same files too, and `ImporterTest`'s power cuts showed that the same
command must go on. Files count as the same by their sizes and times, and a pipe never does. [That had been left](bugs/killed-import-forgets-a-record-is-due.md). Demanding an overlap after
every failed run would have made `RecordsDue` needless, but refuses sound sources that the tests of that bug require.

A file of records that was left out between two whole exports, or before the first event, looked like one that was never given. So from entry
format 6 an exported event says how many records it follows. **Left:** exports of earlier formats do not.

## Earlier histories

Since e82adefd every writer marks the entry format and each object of `histories/`. The check of an archive with neither says so, and passes, since
that is how a sound one was written. Its restore records a fork that shares no position and has no followers. So does the
restore of a damaged list, which used to let the parent's readers on, and that of a backup of the first format, which never had a list.

**Cost.** The restore of a sound backup of a first history that only d09e3105 wrote gets another id too.

From entry format 6, `ends/-histories/` is never empty, so a copy that lacks both folders fails its check. **Left:** such a copy of format 5,
unless its id shows that it has a parent.

## Tests

`RestoreDefaultsTest` has the rules and the time, `ImportTest.initRefusesASourceThatNothingShowsToHaveEnded`, `ImportedRecordsTest` and
`ImporterTest.afterARunThatWasKilledBeforeItWroteAnotherSourceMustOverlap` the import, and `ArchivedLineageTest` the histories. Five of them were
expected failures. Reproductions that were written before these options need `lab/known-bugs/upgraded` as their launcher.
