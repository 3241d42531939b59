# S6. Reads of 600 bytes killed a node

## How it showed

The log held one event of 13 KB, and 190 small ones. A few reads that asked for them in each of 120 selections ran a
node out of heap.

## Cause

`EventPack` guesses its array's size from the events so far, and so kept 2 MiB for 20 KB. An answer is charged only for
the bytes that it uses.

## Fix

A finished pack is cut to size if its guess was over by more than a third. Its arrays of positions and offsets are cut
too.

## Test

`EventPackTest.itKeepsLittleMoreThanItUsesWhenItsFirstEventIsTheLargest`.

## Review

By reading only. Nothing was found.
