# K7. Four more fixes had no test that failed without them

## How it showed

A reviewer found it by reading commits `9fde01ad`, `486448bf`, `95df5a16` and `ca4a966c`.

## Cause

Each needs a race, a heap or a process that the tests did not have. The test of `95df5a16` called only a method that the fix
had added.

## Fix

None in the product. The bound on packed rules became a function of the heap's size, so that a test can ask for any.

## Test

Each was seen to fail with its fix taken out.

| Fix | Test |
|---|---|
| A verdict waits until the seal has been read | `RightDiskTest.unlessItTakesTheVerdictFirstAlsoIfThatComesBeforeItHasReadItsSeal` |
| Rules are packed at 1 GiB at the latest | `PackedRulesTest.onTheLargestHeapTheyArePackedWhileTheyStillFitAChunk`, which checks the bound and packs nothing |
| RocksDB is unpacked again | `NativeLibraryTest.aStartSurvivesACleanerOfTheTemporaryFolder`, in a process of its own |
| A follower refuses entries while it has some to write, or to apply | The two cases of `BusyFollowerTest`, in a process with 176 MiB of heap |

## Cost

Three more short processes in the suite.
