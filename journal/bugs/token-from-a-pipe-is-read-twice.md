# A token from a pipe was read twice

## How it showed

`kestrel init --token-file /dev/stdin`, as the chart's guide has it, failed with "the token is empty". The first run of
the chart's pods showed it.

## Cause

A command read the file anew for each connection that it made.

## Fix

It reads the file once.

## Test

`HelmPodsTest` founds its clusters that way.

## Cost

None on the path of an append.
