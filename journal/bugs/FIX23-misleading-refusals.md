# Two answers that sent an operator the wrong way

**Found by** a survey of half-sick machines.

**With all disks full, 83% of refusals said "overloaded".** The nodes' own refusals named the disk. But the calls that
waited for them filled the Java client's limit, and it refused the rest itself, in fixed words. It now passes on why its
latest attempt failed, until a call of that kind is answered.
`ConcurrencyLimitTest.callsThatQueueBehindAFullDiskAreToldOfThatUntilAnAppendIsAnswered`

**A voter that alone reached a majority, with too short a log to win, said "No action is needed".** It counted the votes
for any candidate that it reached, as if that one reached them too. It now says so only if it could win itself.
Otherwise it names those that could, whose status says whom they miss.
`FailoverTest.aVoterThatAloneReachesAMajoritySaysThatItsLogIsTooShort`

The cluster still waits in that partition, as any Raft does. Letting the voter fetch the longest log before it stands
would be a new way into the rules of voting, and was not tried.
