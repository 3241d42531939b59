# Resends of a costly condition with a short timeout did not settle

## How it showed

A tester of the core sent one clause of 400 items to an idle node with 360,000 events. The whole count took 1.9 s, and that of
two events 24 ms. With a timeout of 96 ms, 334 resends in 30 s did not settle it.

## Cause

[H1's fix](H1-costly-conditions-never-settle.md) doubles the stretch that it asks about until the deadline cuts one off, and the resend began
with a quarter of that one. So the stretch shrank unless three fitted in one timeout. Asking has a cost of its own, however short the stretch.

Near the end of a growing log it could also go round for ever: the stretch fell to what was left, and the resend found more.

## Fix

The stretch shrinks only after an attempt that finished none. Going back to the last one that passed was tried first, and went
round in that same way.

## Test

`CheckProgressTest.itSettlesThoughNoAttemptHasTimeToAskTwice` fails without the fix.

The tester's script allows 30 s, and **still fails** on busy cores: a stretch of 700 events takes about as long as its whole timeout, so it needs
some 1,700 attempts. Allowed 240 s, it settled twice, in 160 and 229 s. The build before did not, in two runs beside those.

## Cost

About one attempt in three is spent on a stretch that is too long.

## The second fix

No choice of stretches helps while each attempt pays for asking again. So the check of a resend gets five seconds,
whatever its caller's timeout, and another voter's confirmation is part of that (`ResentChecks`). Its caller is refused on
time, and later resends wait for the running check. A voter keeps a slow count for ten seconds, for the resend's question.

`CostlyAppendsSettleTest.aConditionIsCountedBetweenItsResendsToo` was refused 40 times in 82 s without it, and settles in
5 s. It replaces the expected failure of `CheckProgressTest`, whose model ended each count with its attempt.

It costs up to five seconds of a long walk for a caller that has gone. The last attempt must still have time for the
events that have come since.
