# A later Invalid hid a change of the rules that was in doubt

## How it showed

A tester of the clients read that `Admin.change`, and so `kestrel rule set`, reports Invalid if its token is revoked after an
attempt that got no answer. That attempt may still take effect, and the caller was not given the key that settles it. A
scripted node confirmed it.

## Cause

Only an Invalid for another history kept the doubt. But one for the token, or for too many rules, says as little about an
earlier copy.

## Fix

After an attempt in doubt, every Invalid becomes "may or may not take effect", with the key and the node's reason. Appends
already treat a revoked token so in all three clients. Python and TypeScript do not change rules, and Java's other
commands are sent once.

## Test

`RuleChangeTest`.

## Cost

Any failed attempt counts as in doubt, even one that was refused or reached no node. So a bad token after such an attempt
gives exit code 5, although nothing changed.
