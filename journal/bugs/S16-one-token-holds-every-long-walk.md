# S16. One token held every place for long walks

## How it showed

By reading. A client that kept 16 connections open, each with an endless condition and a timeout of an hour, had every
other client's costly conditions refused until those deadlines passed.

## Cause

The places were shared out by connection, and anyone can open more. The node did not know whose a call was. Two more
things had the same fault: the table that keeps the progress of unfinished checks, and the leader's memory for forwarded
appends, which was one group for all tokens.

## Fix

- A client's number now has 24 bits of its token's hash, which are the same on every node and survive forwarding.
- A token may use every place while nobody else wants one. Otherwise the token that holds the most loses its newest
  walk, which is refused as overloaded and keeps its progress. The preferred walk is never ended, and a token never
  evicts its own, so [a crowd still drains](H1-costly-conditions-never-settle.md).
- In the table of unfinished checks, the token that holds the most likewise makes room for one that holds less. The
  eldest entry always stays, but counts for at most half of the room.
- Forwarded appends are charged to a group for each token.

A node that asks for no tokens cannot tell its callers apart, and shares by connection as before. Anyone is an admin
there.

## Test

`LongWalksTest`, `UnfinishedChecksTest` and `ForwarderTest` have a test for each part, and `TokenIdentityTest` shows
that the gateway names the token. Each fails without its part of the fix.

## Cost

No message has changed. An older node scrambles the whole number when it forwards, so its clients count as one token of
their own.

Turns at the cores still go by walk: beside 15 endless walks, another token's gets about a thirtieth of a core. The
table may hold 1/64 of the heap, and one request's queries beyond that, as before.

## Review

On three real voters with TLS and two million events, one token kept 16 and then 64 connections busy with endless
conditions, through all three. Another token's costly condition, 0.2 s alone, committed all 24 times, at the leader and
through a follower: within 0.5 s beside 16, and within 3 s beside 64. There was no election. The changes to
`UnfinishedChecksTest` only name a token.
