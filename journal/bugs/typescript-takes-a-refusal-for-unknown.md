# TypeScript took a refusal for Unknown when the history changed under it

**Seen as** a rare failure of `npm test`: "a client at 5, and a fork at 5 that READERS may follow" got `unknown` and not
`invalid`, once in 47 runs on busy cores.

**Cause.** A status moved the client to the new history while its append was out. Every late reply was then dropped,
since its positions might lie beyond the fork, and a dropped reply leaves the append in doubt. But Refused, and Invalid for
another history, hold no position, and say that nothing was written.

**Fix.** Those two replies count in any history, as they did in Python.

**Test.** "An append that is turned away is not in doubt, though the client has moved on meanwhile", in `history.test.ts`.
