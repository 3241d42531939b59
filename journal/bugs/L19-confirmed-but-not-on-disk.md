# L19. What a command had confirmed was not on disk

## How it showed

- `read --json` onto a full disk wrote a part of the history, and exited with 0.
- After `import --dir` or `restore --dir` and a power cut, `cluster.json` was empty, and `up` refused the folder.
- By reading: `import --check` passed a copy that lay only in the page cache.

## Cause

`System.out` swallows errors, and `read` took any of them for a reader that had left. `cluster.json` was renamed into
place with no sync. The check read the files, and synced only its own mark.

## Fix

- `StandardOutput` remembers its first error, and `Main` turns exit code 0 into 1 for every command. A broken pipe stays
  no failure; it is told from other errors without relying on English text. `append` keeps its exit code, which is its
  answer, and repeats that answer on standard error.
- `cluster.json` and its folder are synced.
- The check syncs the whole folder before it sets its mark.

## Test

`CommandsInAShellTest.lostOutputFailsAReadButNeitherACommittedAppendNorAReaderThatHasHadEnough`, `ClusterFileTest` and
`ImporterTest.aCopyThatHasPassedItsCheckSurvivesAPowerCut`

## Cost

`import --check` waits for a fresh copy to reach the disk. Each start of a local node takes two more syncs.

## Review

By reading, no way round the fix was found.
