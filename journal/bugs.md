# Bugs found by fault tests

One line each: what went wrong, why, and the test that keeps it from coming back.

- A client that knew only the first voter was stranded when that voter died just after two others had joined, because it asked for the members only every 10 s. Nodes now say on the stream when the members change. `MembershipTest.oneVoterGrowsToThreeAndThenOutlivesTheFirst`
- A disk from an earlier cluster of the same name was rejected, but only after its log and index had been opened and written to. The other voters are now asked first. `StartupRefusalTest.theDiskOfAnEarlierClusterOfTheSameNameIsRejectedUntouched`
