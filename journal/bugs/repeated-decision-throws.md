# A keyed decision that had committed threw when it was repeated

## How it showed

A tester of the clients made the decision "pay if the latest event is the hold, and otherwise throw" twice, with one
key. The first call was Accepted. The repeat, which is how an Unknown is settled, threw "the seat is not held". So the
caller took a payment for failed that had committed. All three clients did so, and the same with a verdict that was
Invalid on the present facts.

## Cause

A repeat first decides on the present facts, which hold its own events. Only a "no" and `KEY_REUSED` led to the replay
on the facts as they were.

## Fix

If the logic or a limit throws, or the append is `MALFORMED` or `TOO_LARGE`, and the caller gave the key, the client
looks the key up. If it has committed, the decision is replayed. Otherwise the caller gets the failure as before. The
key stays open, since a fault is no outcome, and may pass.

## Test

`ClientScenarios.recognisesItsOwnDecisionThoughItsLogicNowThrows` and `…ThoughItsVerdictIsNowInvalid`. Without the fix
both fail for Java, both Python clients and TypeScript.

## Cost

A keyed decision that fails takes one look-up more. If that gets no answer, the caller hears of that in place of the
exception: Refused in Java, as for any read of a decision, and Unknown in Python and TypeScript.
