# `--accept-loss` went by the membership of a half-refilled log

Part of [one design](../who-may-vote.md).

## How it showed

The documented steps kept 14 of 301 events while the complete voter ran. Beside a healthy leader the command was not
refused, and the healthy voters later stopped as given up.

## Cause

The node's log named it alone, so it was its own majority and asked nobody. A leader counted only if the log had its
address.

## Fix

A leader counts with or without an address. The node asks every node that it knows of or that calls it, after listening
for a second. Any node of this history that has a leader or a longer log keeps it from beginning a new one. If it has
lost data and its command line names more voters than its log, it needs a majority of those too.

## Test

Three tests of `OutgrownDiskTest`, and
`HistoryViewTest.aNodeThatItsOwnLogDoesNotNameStillKeepsAShorterOneFromBeginning`.

## Cost

A running node with the longest log that is no voter by that log must be stopped before a loss can be accepted. The
status says so.

## Review

By reading only. Nothing was found.

## The script, once a laggard keeps a seal

The script that showed this can no longer set its case up. Its half-refilled voter only restarts, so it now
[counts by its seal](K2-laggard-restarts-beside-a-dead-voter.md), and the two voters heal with no loss to accept.
[Its replacement](../paths/accept-loss-after-a-reboot) reboots that voter, which removes the seal. Its other steps, limits and its verdict are the
same. On `a69ddc4f` it fails, with 14 of 301 events in the new history. Now it passes, with all 301. Each was run once.
