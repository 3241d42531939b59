# A laggard whose seal had expired stopped counting when it restarted

## How it showed

`SealTest.theLeaderDiesWhileASealedLaggardRestartsWithinItsProcess` failed once, on busy cores. The two voters that were
left waited for the third, and said that the laggard ran on an old disk. Nothing was lost.

## Cause

The laggard's seal had expired. By its terms and indexes, the first leader had been replaced while the cluster was founded,
and the second named the same process as an unsealed start again, in an entry that it was killed before it stored. That is
safe, and it counted again once it had heard of its next barrier. But it then carried its expired seal on unchanged, and
a voter that has kept a seal takes no promise with it through a restart.

## Fix

That of [K2](K2-two-exceptions-to-the-promises.md): a laggard that hears of its barrier seals its disk as of that barrier.

## Test

`SealTest.alsoIfItsSealHadExpired` has the seal expire by a run on another machine. Without the fix it fails as above.

## Review of the tests that changed with the laggard's seal

By a developer who wrote none of them.

- **`LaggardTest` is as strict.** The three tests that give their laggard no place for a seal assert what they did, and their cluster removed the
  seal at each start before, too. But they no longer ran as a node does by default. Two now run both ways:
  `theLeaderDiesWhileTheLaggardRestartsWithinItsProcess`, with three and five voters, and `aLaggardWhoseVoteIsLost…`, which now also looks
  once the seal has been read. The third is about the promise itself, which a sealed process does not make.
- **`CopiedSegmentsTest` was less strict.** Its reboot would have hidden a seal that the copy alone had earned. It now restarts first: the
  receiver must answer no read, and must have lost data, or be sealed and have a floor. The reboot and its assertions follow as they were.
- **The simulation is as strict,** by reading. Its seeds, faults, limits and checker are the same, and it seals when the real node does. A
  laggard with no seal is still played, by each power cut, and each planted bug is still caught. A marked disk passes for no older only than
  a seal that was itself marked, as in `Sealer`.
