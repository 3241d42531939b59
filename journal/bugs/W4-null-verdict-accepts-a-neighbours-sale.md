# `decide` reported another order's sale as its own

## How it showed

Seven decisions on one fact shared a round, and the logic of one returned null. It and those behind it were told
`Accepted` with the position of the next order's event. Later decisions on that fact hung until their deadlines.

## Cause

`Lane` took whatever was not a "no" for a member of the group, but only a "yes" added one, so answers and callers no
longer lined up. The last caller had no answer, and the exception was lost in a future. The lane kept its claim on the
fact and never started another round.

## Fix

A null verdict is an exception of that decision's own code, and a call becomes a member only where its events are added.
Any exception in a lane now ends the lane: it gives up its facts, and answers each decision Unknown if its append was
sent, and otherwise Refused. The Python and TypeScript clients have no lanes, and already raised an error.

## Test

`DecideFaultsTest.oneWithNoVerdictThrowsAndEachOfTheOthersGetsItsOwnEvent` and `LaneTest`, both of which fail without
the fix. Every client runs the scenario `aFaultyDecisionHarmsNoneBesideIt`.

## Review

A checked exception, which Kotlin and Scala throw undeclared, passed every `catch`. The decision and all later ones on its
fact hung, as before; so did one whose `whenDeclined` threw it. They now catch any `Throwable`. Two tests in
`DecideFaultsTest` fail without that. By reading, the runners' changes only add cases, and are as strict.
