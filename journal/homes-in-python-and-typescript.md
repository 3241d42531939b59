# A home voter for the Python and TypeScript clients

## The problem

Both sent every read and append to the leader. Since [every voter is a front](fronts.md), that loads the one node that should be spared.

## The choice

Each client draws a random number for each node, once, and uses the voter with the least that serves. The choice needs no memory of a home: it stays put through an election, and clients spread out again
when a voter returns. Java's clients take the voters in turn, which spreads the clients of one process exactly. These two mostly have one client in a process.

The other option was to stay wherever the last failure had led. After a rolling restart the voter that restarted last would then have no clients. Neither option was timed.

- **Calls fail on every node during an election,** and each failure would send a client away for 5 s. So a new term clears the failures. Python keeps that of the old leader, since asking a frozen one would hold up a call.
- **Python has no thread of its own,** so a caller's call asks after an absent home. That takes at most 0.25 s, once in 30 s. TypeScript asks all nodes in the background, as it did.
- **TypeScript used to stay with a node that refused,** since that was the leader and any other would have passed the append back to it. A front may refuse for reasons of its own, so now it moves on.
