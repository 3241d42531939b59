# S12. Answered conflicts kept their queries

This is the sequencer's part of S12. Answers that nobody reads are the gateway's.

## How it showed

One client sent appends that conflicted, each with its own list of 120 long types. Each was answered at once and wrote
nothing, and yet a node with 256 MiB ran out of heap.

## Cause

A `Contest` held the item of the clause that had lost. Recent losers, lines and conflict rates keep contests after the
request has been answered and its charge released. They are bounded in number, but a contest was not bounded in size.

## Fix

A contest is a hash and a name of about 256 characters at most. It only orders a queue, so the hash decides no answer.

## Test

`ContestNameTest.aContestKeepsNoneOfAWideClauseAndYetTellsItFromAnother`.

## Review

By reading, it held. A contest keeps at most one of the request's strings, and only a short one. Two that share a hash can
only delay each other's answers.
