# Five more ways in which a promotion, a repair or a check went wrong

An independent check of promotion found the first on real processes. The others came from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A replica that was stopped for a restore, and refused at its next start, was promoted, and the old history came back | Only the running replica wrote `superseded` | The refusal writes it too, if the other history replaced this one or runs at this one's voters. A wrong `--replica-of` or a rehearsal elsewhere marks nothing. | `DamagedPromotionTest` |
| A second `promote` exited with 0 where the first had named a lost end | A founder's log must forget its loss, and nothing else knew of it | The file `lost` beside the restore mark, until the founding | The same |
| `init` refused a laggard, and `promote` called the archive damaged | The laggard ended in an election that a vouch had given up, so no later log passed through its last entry | Both cut such entries by `Fork.lastKeptOf`, as a running replica does. If a batch would go, `init` says to salvage it. | `PromoteTest` |
| A repair failed though the archive had the entry | The chain to the anchor was followed in the archive alone, and one damaged block there ended it | The log's own entries carry the chain across. It must still arrive at the anchor. | `NeedlessDamageTest` |
| A copy without `histories/` passed its check, and restored under another id | Nothing else said that the folder had been there | An empty mark for each history under `ends/`, without which no copy passes | `ArchivedLineageTest` |

A further independent check found that `promote` took nothing from such a copy, with exit code 0, since it bore an ancestor's name.
The mark mends that. For a copy with no mark, `Kinship` asks whether it continues the replica's last entry, beyond the fork. `PromoteTest` has the case.

A second folder beside `histories/` would have been left out as easily. A mark directly in `ends/` would have been read as a number
by `d09e3105`, which passes over a sub-folder.

**Cost.** One more listing whenever an archive is opened.

## Three more

| How it showed | Fix | Test, seen to fail |
|---|---|---|
| A replica that never ran after a restore was promoted with the old archive | `restore --parent-dead` leaves a mark in `ends/-replaced/`, and `promote` looks for it. A source that is read-only gets a note. | `RestoreDefaultsTest` |
| `d09e3105` restored a backup, or an archive, of format 5 | A mark in `ends/` names the format. That release takes it for a number, and stops with the mark's words. This one refuses a later format. | The same |

A new version in the root's name would not have covered a backup that was begun earlier. A second root makes `d09e3105` advise moving it away.

**Cost.** `d09e3105` shows its refusal as an unexpected error. A `--parent-dead` that was given in a rehearsal makes a later promotion need `--revive`.

**Left,** each with an expected failure:

- A replica that is promoted with no archive, or with one that the restore did not read or could not write, meets nothing that knows of the restore.
- The third: a copy without `histories/` that only `d09e3105` has written. That release writes no such folder for a first history, and no entry names its
  history. After a vouch, the copy has the very bytes of a sound backup of a cluster that had an election. No check can refuse one and pass the other.

An independent check found the first of these after a promotion too. `promote` cannot mark the archive, since its siblings need it unmarked. It leaves the
file `promoted-archive`, and each founder makes the mark once it has a leader. `RestoreDefaultsTest` has the case, and was seen to fail without that file. A restore from a backup knows of no archive.

## A replica that has long heard nothing

Such a replica cannot know of the restore, but it can know that it would not. While it follows a leader it renews the time of the file `replica` every
ten minutes. `promote` refuses a folder in which that is over a day old, unless the archive has a batch of the last day or `--revive` is given. This covers a
restore from a backup, a promotion with no archive, and a replica that ran but reached nobody.
`RestoreDefaultsTest.norIsOneThatHasLongFollowedNobodyPromotedUnasked` was seen to fail.

**Cost.** A promotion more than a day after the region was lost needs `--revive`. So may one of a folder that only `d09e3105` has run on.

**Left.** A restore and a second loss within one day, and a copy of the folder that does not keep files' times. A shorter limit would refuse ordinary
promotions, and teach operators to give `--revive` every time, which also waives the checks that are certain.

An independent check of this fix found that a voter with no leader can pass for a current parent for some seconds, which renewed that time. Now only a parent
that names a leader renews it, or removes `superseded`. `ReplicaFileTest` was seen to fail without that condition.

By reading, such a parent also made a replica serve again that had stopped for a later history, or for its cluster's archive. That now needs a leader too.
`ParentSearchTest` was seen to fail for both. It was not shown on real processes.
