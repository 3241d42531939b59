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

**Still open.** A writer can still close an unused key that it guesses. The store cannot know whose an unused key is,
`decide` needs to close keys, and an append uses one up just as well. It needs keys that are reserved for tokens. A
token that guesses the key, tag and bound of another's declined limit sees that balance.
