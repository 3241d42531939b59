# Damage to many kinds of file stopped a node, or went unreported

## How it showed

`DamageMatrixTest` damages each kind of file in each way, on a voter and on a read replica of a running cluster. At its
first run 109 of its 504 typical trials failed, a few of them by faults of the test. The whole matrix found one more
cause.

| File | Damage | What happened |
|---|---|---|
| `log/redo`, `log/lost`, `restored`, `behind-archive` | A checkpoint's bytes | No start: a later release was blamed |
| `log/redo` | The bytes of `log/seals` | No start: they were written into the log |
| The last segment | Another log's after it | [No start](stray-segment-that-sorts-last.md) |
| `behind-archive` | Any | The voter stayed out until an operator deleted it |
| `identity` | The bytes of `log/owner` | They passed, and could have hidden that the node had lost data |
| `log/synced` | The bytes of `format` | They passed for entry 4,294,967,299, so the node counted as having lost data |
| `format`, on a read replica | Any | It stayed at the oldest format, and compressed no more |
| `archive-seen`, `format`, `founding-restores`, `log/redo`, `log/owner` | Most | Nothing was said |
| `identity`, `vote` | Deleted | Nothing was said |
| `.offsets`, `log/lost` | Any | The bytes were not kept |

Beside those, a restored folder whose mark was damaged before `init` had to be restored again.

## Cause

Each small file had its own idea of damage, and only some had been tried. A checked file does not say what kind it is.

## Fix

- `CheckedFile.readIfShaped` takes a file for damaged unless it has its own shape, and also if its version is one that
  only other files have. Every checked file of a data folder is read so. `discardDamaged` and `replaceDamaged` keep the
  bytes and warn.
- `log/owner` ends with a mark. A `log/synced` of one slot counts for nothing.
- A voter whose `behind-archive` is damaged asks the archive again. It goes on once there is a leader, and its log holds
  all that the archive does. Without an archive it still waits for an operator, since nothing else can say what was lost.
- A read replica learns the entry format from its parent's greeting.
- A finished restore has a second mark, `restored-copy`.

`archive-seen` stays plain text, so a flipped bit that leaves it well formed is mended without a word.

A voter whose `identity` is damaged still counts as having lost data, since only that file can say that it had not.

## Test

`DamageMatrixTest`, and `DamagedRestoreTest` for a folder that has no history yet. The matrix takes the kinds from a real
folder, and fails on any file there, or written on the way, that has no `FileKind`. By default it runs the typical ways,
and `-Ddamage=.` runs them all. After the fixes all 7,500 passed, 5,864 on a voter and 1,636 on a read replica, in 15
minutes on eight shared cores. The 513 typical ones took 112 seconds on two busy cores.

Its bad sector is an imitation beneath Java, so RocksDB's own reads never meet it. It damages one file at a time, while
the node is stopped.

## Cost

`restored-copy` is a new file, and `log/owner` is longer. `a69ddc4f` ignores both. A later release that changes the
layout of a small file must give it a version above 2.

## Review

The matrix failed once, by a real bug that depends on random bytes. Those of `log/seals`, in the place of `lineage`,
happened to read as the file of another node, and the voter refused to start. They always begin like a cluster with no
name, which now counts as damage. `MisplacedFileTest.theSegmentsDigestsAreNoOtherNodesFile` forces it, and failed before.

Three more holes were found, and closed. Each test was seen to fail without its fix.

- **A damaged `behind-archive` hid a real loss from the others.** If only its voter reached the archive, that voter stayed
  out, and the others went on selling. Now it shows them the archive's end, which each judges by its own log.
  `BehindTheArchiveTest.alsoIfItsNoteIsDamaged`.
- **It never healed if the archive was away at its first look.** Now it looks once in each interval.
  `BehindTheArchiveTest.aDamagedNoteHealsOnceAnArchiveThatWasAwayIsBack`.
- **The bytes of `log/seals` could pass for `replica`,** depending on where the first segment ends. The replica then refused
  to start on "another node's" folder, and the matrix failed now and then. A cluster with no name is now damage there too.
  `ReplicaFileTest.theSegmentsDigestsNameNoOwner`.

By reading, healing erases no proof that still stands in the archive: the note goes only when the log holds the archive's
end, and the next runtime takes a first look of its own. `restored-copy` cannot vouch for a wrong log, since it is
compared with the log like the mark.

A variant of the matrix, which is not kept, damaged two files at once in about 440 trials, and found the third hole. It
also damaged one file of a running node in 310 trials, and then wrote and restarted. All of those passed.

On starved cores a founding outlasted its call, and the tests' second call was refused. They now accept that. The ports
from 6000 are used by no other test, and two runs share them by their claims. By reading, the excuses hide no wrong
answer, since every trial ends with a verification and a count. But the trial of an unreadable index table tries nothing,
and a damaged `archive-seen` [missed no archive](damaged-note-misses-no-archive.md) that had vanished at the same time.

`FailedWriteTest` and `CopiedSegmentsTest` only follow the new name of a folder, and `EarlierReleasesTest` only gained a
test. `StagingTest` tested a choice that is no longer made, and `LinkedLogTest` asserts more of what is left.

The trial that puts the bytes of `index/LOCK` into `log/seals` failed in some selections, because nothing was reported. The
test was wrong: an earlier trial had left `log/seals`' own bytes in the lock, and an older copy of that file is no damage.
Those two trials on one cluster showed it. Each trial now begins with an empty lock, and they pass.
