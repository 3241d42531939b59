# `rule check` passed a rule with a misspelt type

## How it showed

An independent check of the guides and examples found it. With `SeatSlod` for `SeatSold`, the check said just what it
said of the right rule, and a seventh ticket committed.

## Cause

It counted the tags under the prefix whatever their events' types, and added up all rules. A rule on one tag always
counted one, even if no event had the tag.

## Fix

`rule check` and `rule set` name each type, and the tag, that no event has. The check gives each prefix's number of
tags. The exit code stays: a sound rule often lists a type, such as a refund's, before its first event. The check over
HTTP and gRPC lists only balances, as before.

## Test

`ModellingGuideTest.aMisspeltTypeTagOrPrefixIsNamed`.

## Cost

One count for each distinct type and tag.
