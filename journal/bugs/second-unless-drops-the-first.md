# A second `unless`, `notAfter` or `followedBy` dropped the first

**Found by** an independent check of the clients (`java-second-unless-or-deadline-drops-the-first`).

**How it showed.** A paid seat was released, an append committed an hour after its deadline, and a hold committed without its release.

**Cause.** These methods replaced their field, as `onlyIf` and `within` [once did](W5-second-guard-drops-the-first.md). So did `acknowledging`,
`Append.with` and `Decision.whenDeclined`. A null removed a deadline or a follow-up.

**Fix.** `unless` queries are united, the earlier deadline holds, and explanations are asked in order. A second follow-up or receipt throws, since the
request has room for one. A null throws. Python and TypeScript take each of these as one argument, and have no such methods.

The first version broke traced appends: `Traces` relied on `followedBy` to replace a follow-up. `TracingTest` caught it, and `Traces` builds the append anew.

**Tests.** `GuardsTest` (four tests) and `DecisionGuardsTest`, which fail without the fix.

**Cost.** Code that moved a deadline later, or replaced a follow-up or a receipt, must make a new append.

**With the fix taken out.** Three tests of `GuardsTest` and two of `DecisionGuardsTest` fail when the last guard wins again.
