# A scoped token could close another service's key

**Found by** `ScopeLeaksTest.aKeyThatNobodyHasReservedIsSafeFromAnotherService`, which was expected to fail. A mailer that could
append only `Mail*` abandoned `order-17`, and the shop's order was declined for good.

**Cause.** Only keys that some token had reserved were guarded. [The earlier argument](CRASH5-scoped-token-learns-other-types.md)
that no default is safe assumed that a scoped program may choose keys without declaring them.

**Fix.** With `--append-types`, a token may be the first only with UUIDs, keys that a node derives, and its `--own-keys`. The change
is in `TokenState.isAnothersKey`, which appends, groups, abandons and explanations of every protocol already ask. A used key passes,
so a resend with any token is answered. A look-up changes no key. The key of a change to a rule or a consumer counts only together
with that very change, so it cannot be used up for another.

| Which keys are a node's | Verdict |
|---|---|
| Those that this request's handler derived | An Unknown over UmaDB's protocol names its key, and the sender could then not abandon it. |
| **Those of that form** | Chosen. One holds a UUID and a digest of the whole request, so it is no easier to guess than a UUID. |

**What remains.** A UUID that another service can read before it is used, such as an order's id, can be used up. The guide's hold
now puts a prefix before its id.

**Tests.** That test, now a real one, was seen to fail without the fix.
`aScopedWriterIsFirstWithUuidsDerivedKeysAndItsOwnAndResendsAnyUsedKey` shows what still works, in each protocol.
