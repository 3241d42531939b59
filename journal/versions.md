# Agreeing on a version

**Problem.** A rolling upgrade from `643779b` to `4f49d9d` stopped commits for 85 s. Both declared protocol 1 though their messages differed, and no status showed a
release. Every file demanded an exact version too, so the first change of format, for closed keys, would have been a full stop.

**Options,** for knowing when a new format may be written. None was measured: the question is asked once a batch, and each answers it from memory.

| | A voter dies afterwards | A new leader | A node that goes back to the old release |
|---|---|---|---|
| The leader asks who is connected, each time | The format falls | Starts from nothing | Gets entries that it cannot read |
| An operator gives a command | Fine | Needs it in the log anyway | The operator's problem |
| Nodes pass on the highest format that they have heard of | Fine | May not have heard | May have helped to commit one |
| **The leader commits a barrier once every voter has said that it reads the format** | Fine | Has applied it | Refuses the barrier, or is refused at its introduction |

**Choice.** The last. Each node copies the number into a small file before its next checkpoint, which is what lets an older release refuse the folder before it touches it.
Founders must all read the same formats, so a new cluster has the newest before its first entry. The price of moving by itself is that the way back closes when the
last voter is upgraded; `--max-entry-format` holds it open.

The protocol needs no agreement beyond one connection: each end names a range in its introduction, whose layout only ever grows at the end.

**What is tested.** `VersionsTest` runs this release beside an imagined next one. `RollingUpgradeTest` moves real processes from format 1 to 2 under load, where
the old release is this one held to format 1: no release that speaks protocol 2 and lacks format 2 was ever made. `EarlierReleasesTest` opens folders and a backup that `4f49d9d` wrote.
`PreviousReleaseTest` runs the real jars of `a69ddc4f` beside this build. No message has two layouts yet, so nothing chooses by the agreed protocol: protocol 3 only
[adds calls, and fields at the end](bugs/peer-calls-had-no-version.md).

**Wrong guess.** We thought that adding a field to the end of the vote file needed no new version, since `4f49d9d` would skip it. That is the danger: it would skip a promise.
