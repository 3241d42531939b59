# A resend was stored twice if it lacked the trace, or began before an upgrade

**Found by** an independent check of upgrades (`upgrade-traced-resend-is-stored-twice`), and one of the connectors
(`umadb-resend-without-the-trace-is-stored-twice`).

**How it showed.** Over UmaDB's protocol and /dcb a charge was stored twice, and a declined sale committed.

**Cause.** Only requests with trace context got the key that leaves it out. And an earlier release's key is a digest of
bytes that a resend no longer has.

**Fix.** From format 5 every request with UUIDs gets that one key. An earlier key begins with the protocol and the first
UUID, so the index lists the keys with that start. If one has the same events under another trace, the resend takes it.
That needs no bound on age, which a search among old batches would. A memtable's keys are in no order, and reading
through them for each append would have stalled an upgrade under load, so `KeysInOrder` sorts those of the two old
families as they come.

A check of that fix found that in format 4 a resend with no trace still missed a traced first attempt
(`umadb-resend-during-an-upgrade-is-stored-twice`). The untraced key is looked up there too.

**Test.** `UmaDbTest.anUnconditionalAppendFromBeforeFormatFourIsKnownUnderAnotherTrace` was an expected failure.
`onlyOneOfTwoAttemptsNeedHaveATrace` was written with the fix. `RandomTraffic` checks the listing. Both tests fail if the key
has the trace and earlier keys are not compared.

**Cost.** Each such append costs a seek in the index, not measured. It is a fresh read until a minute after the node
first served one in format 5. Equal events with the same UUIDs, another condition and another trace pass for a resend of
one from before format 5.

**Attempts that overlap during an upgrade** got different keys, and a declined one was known only by its first trace.

| Option | Verdict |
|---|---|
| The untraced key at once | A plain resend to a node of `d09e3105` would be stored twice. |
| A further clause against its own events | An event with only busy tags would conflict for ever. |
| **Each attempt first claims its key in the log** (`ResendClaims`) | Chosen. It needs only `abandon`, which an earlier leader has. |

That costs each such append a closed key, a commit and a fresh read more, until the cluster writes format 5. Not measured.

`d09e3105` claims nothing, and the log has no events of what it declined. Going by the UUID alone would decline every later
request with it. So a traced request passes for a resend if it also has the declined tag, and no later `after`. That errs
towards a false Declined, which stores nothing. Three new tests of `UmaDbTest`, from `twoAttemptsThatOverlap…` on, failed without these.

**Still open.** An attempt that is still inside a node of `d09e3105` commits although a resend with another trace has
overtaken it. Nobody else can know its key, and an earlier leader asks nobody. `anAttemptThatIsStillInANodeOfThePreviousReleaseIsStoredOnce`
is expected to fail. What such a node declined is not known to a resend with no trace at all.

The claims brought a wrong answer of their own, which an independent check found. A retry closes the first attempt's key and is
stored. If the first trace then comes again, to a node of `d09e3105`, it is declined as abandoned. That takes three attempts and
stores nothing twice. Now a retry that finds one claim takes that key, and closes nothing. Every view with one claim shows the same, the
first in the log, and whoever takes the untraced key closes that one before. `aNodeOfThePreviousReleaseDeclinesNoCopyOfAStoredAppend` was an
expected failure. The retry costs a fresh read more, and two closed keys less.

Two cases still close the first key. If both attempts claim at once, neither knows which came first. And in format 4, `d09e3105` gives an
append with no condition one key with no trace and another with any. Only one of them can commit, and a late copy with the other is either
declined or stored twice. It stays declined: `norIfItHadNoConditionAndOnlyItsRetryHadATrace` is expected to fail.

**The claims stopped every such append in entry format 1,** which has no closed keys, as a reading of the fix suspected. There an attempt now claims nothing, as before.
`anAppendNeedsNoClaimInAFormatThatHasNoClosedKeys` was seen to fail, on the store in memory. By reading, claims spend none of a token's rate, which is charged once for a call.
