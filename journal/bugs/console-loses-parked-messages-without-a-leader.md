# The console lost its parked messages whenever there was no leader

**Seen** while looking for every poll that an election could fail, after a browser's log had shown a 503.

**Cause.** The card listed each consumer's parked messages every two seconds, and that call needs a leader. Without one it
got 503 and drew nothing.

**Fix.** It lists them when the consumer's position or count has changed and a leader is known, and keeps the last list.

**Test.** `ConsoleTest.withNoLeaderThePageKeepsItsCardsAndAsksForNothingThatFails` holds that state for ten seconds, so
it fails for any poll of the cluster's page that needs a leader.
