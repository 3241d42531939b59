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
