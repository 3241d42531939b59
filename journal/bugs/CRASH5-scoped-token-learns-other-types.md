# A scoped token learnt tags and balances of other types

**Found by** an independent check of scopes (`scope-check-rule-shows-tags-of-other-types`), and by reading the guide.

**How it showed.** A check of a rule counted and quoted tags of any type. A Declined showed a balance over types outside
the scope.

**Cause.** The scope was checked only on what the request names.

**Fix.** Such a token's check passes over tags with no event of the rule's types, and never ends a page at one. Refusing
prefix checks would have broken a documented use. A Declined hides its tag and balance unless the token reads or appends
every type of the rule.

**Test.** Two tests of `ScopeLeaksTest`, which failed without the fix.

**Cost.** A scoped token's Declined costs a look-up of the rule, and is Unknown if that fails. A run of millions of
foreign tags must fit in one timeout.

**Closing another's key.** The store cannot know whose an unused key is. `decide` must close keys, and an append uses one up
just as well, so forbidding `abandon` would protect nothing. Keys of each token's own would make a resend unsafe when the
token is replaced. So a token's line says which keys are its service's, with `--own-keys`, and no other token can be the
first to use one. A key that has been used stays global. That costs a fresh look-up for another's key, and nothing while
no keys are reserved. `ScopeLeaksTest.onlyItsOwnersCanUseUpAReservedKeyButAnyTokenCanResend` fails if the option is ignored.

`explain` skipped that guard, and told a writer that an append with a reserved key would commit. Found by reading. It now refuses as the append does.
`aWriterIsNotToldThatAnAppendWithAnothersKeyWouldCommit` was seen to fail. A reader is still told how it would fare for the key's owner. `--append-types`
stays unchecked there, since `d09e3105` lets any token explain any type.

**The balance of a guessed limit.** A token that guessed the key, tag and bound of another's declined limit saw its balance.
Keeping the limit's types in the log would not help keys that are closed already. Comparing the stored balance with that of
the sender's own limit would let it try numbers. So it is shown only the latter, at the same position (`OwnBalance`), which
for a resend is the same. That costs such a resend a count. `aGuessedLimitShowsNoBalanceOfOtherTypes…` failed without it.

**Still open.** A key that nobody has reserved is anyone's (`aKeyThatNobodyHasReservedIsSafeFromAnotherService`, expected to
fail). Nothing that the store has tells the mailer's `abandon order-17` from its `abandon mail-17`, so each default gives
something up:

| Default | What it gives up |
|---|---|
| A scoped token's closing binds only its own types | Closing is no longer global, and a successor with a wider scope can commit what was abandoned. |
| A token owns the keys that begin with its name | Its successor is forbidden to resend an append that is still in doubt. |
| A scoped token may be first only with UUIDs and its `--own-keys` | Every scoped program that chooses keys stops at the upgrade. An order's UUID can still be read and used. |
| Only `abandon` is restricted | Nothing is gained: an append with a past deadline closes the key too, and any other uses it up. |
| A prefix belongs to the scope that first commits under it | `order-17-mail` is refused, and a hostile token can take prefixes first. |

**No safe default exists within the contract.** Take a mailer with only a scope of types, and an unused key K. In one run K is the mailer's own choice. In
another it is the key that the shop is going to choose. Until the shop sends it, the two runs have the same requests, tokens and log, so any store answers the
mailer's append with K alike in both.

- If it refuses, a scoped writer cannot choose its keys. The contract's own `token add mailer` allows that, as `d09e3105` did. Nor could its successor settle an append that is in doubt.
- If it commits, K is applied. A key is applied at most once, from any client, so the shop's append must fail. Keys of each token's, scope's or type's own break
  just that: a decision that is repeated with a new token, and this time appends another type, would be applied twice.

The same holds for `abandon` and a past deadline, so guarding only those gains nothing. Only something that tells the runs apart can help. That is a declaration,
which `--own-keys` is, or a key that cannot be guessed, which our clients make by default. `aScopedWriterChoosesItsKeysAndEachIsThenUsedUpForEveryone` pins both premises.
Making `token add` demand the declaration was weighed too. It would stop every script that replaces a token, and a node of `d09e3105` grants nothing to such a line.
