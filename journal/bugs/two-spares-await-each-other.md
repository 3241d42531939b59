# Two spares awaited each other, and nobody was elected

## How it showed

A tester of the voting fixes found it, on real processes. Three voters were about to grow to five. n4 and n5 ran on empty folders,
and every `--voters` named all five. The power failed before the additions. All five started again and reached each other, but no
leader was ever elected. The status said that n4 and n5 could not be reached. `a69ddc4f` did not have this bug.

## Cause

[Rule 12](old-disks-revive-earlier-voters.md) takes a node with no entry to have read its log once it wants a leader. But a node
tells a caller that its misgivings bar that it wants none, for the sake of candidates of `a69ddc4f`. A spare has no log and no voters,
so every other spare barred it. Neither counted the other as answered. So each barred the voters too, which awaited both.

## Fix

A caller that has no entry, and has misgivings itself, is told the truth. It is of a release that reads misgivings, so they bar it as
a candidate all the same. What a node with a log is told has not changed.

## Test

`SparesTest`, which fails without the fix. The tester's script passes with it.

In one of three runs of the module, on overloaded cores, `OutgrownDiskTest.anAcceptedLossKeepsTheLongerLogAndTheShorterOneNeverLeadsAlone`
failed. Its leader gave up before the other node had lost its mark of lost data, and both then waited for the third. Every node there has
entries, so this fix does not come into it. That has [its own account](refilled-voter-forfeits-in-mid-step.md).

## Cost

None. A running spare whose own `--voters` names a silent node still holds up an election after a power cut, as a voter's does.
So does one whose address the voters spell otherwise than `member add` did. `SparesTest` has a case of each, which is
expected to fail. Both passed once that silent node or that spelling was taken out.
