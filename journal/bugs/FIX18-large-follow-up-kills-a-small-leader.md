# FIX18. A large follow-up killed a leader with a small heap, again

**Found by** `scope-large-follow-up-kills-a-smaller-successor`, which failed on a busy machine and passed on a quiet one.

**How it showed.** A leader with 128 MiB took on a follow-up of 22 MB, and ran out of memory.

**Causes.**

- A follow-up's `unless` goes into the log, but its bytes counted towards no limit on bytes. So an entry could be three times as large as any other.
- The leader reckoned with two copies, and allowed them five eighths of its heap. A batch that is read from the disk is held packed and unpacked, so there are three.
  Each needs one free stretch, and the sum says nothing about that. In a run that passed, the two small voters had three and four full collections.
- Two paths copied a stored follow-up and asked nothing: the wait for measured time, and the comparison with a request that reuses its key.

**Fix.** The names in `unless` count towards the append's 8 MiB. A node copies or decodes a stored follow-up only if it is at most a twelfth of its heap, which
`HeapLimits.hasRoomForFollowUp` says for every path. The leader asks before it reads anything. Otherwise the follow-up waits for a larger leader, and the warning names the heap.

**Options that lost.** Catching the `OutOfMemoryError`: nodes exit on one, since it may strike any thread. Removing another copy: [that was the last
fix](follow-ups-under-rules-kill-every-leader.md#a-third-copy), and left the same gamble at a larger size. Asking the smallest voter at acceptance: voters change afterwards.

**Cost.** A twelfth is a margin, and no proof: Java has no way to ask for the largest free stretch. A follow-up of an earlier release may need a larger heap than it did, up to 720 MiB.
Every voter must still receive and index such an entry in one piece.

**Tests.** `LargestFollowUpsTest.aStoredOneIsRefusedByAHeapThatCouldHoldItOnlyInOneStretch` and `GuardsTest.anUnlessCountsTowardsTheSizeOfItsAppendButNotInAnImport`.
The script now passes because its append is over the limit, so the first test is the one that meets such a follow-up. A copy of the script with the largest follow-up that is still valid passed once.
