# A name's bad first address hid its others

## How it showed

One name stood for all voters, and the machine of its first address was off. `kestrel append` failed after 20 s. A
frozen process, another program or a node that was not ready at that address did the same for good.

## Cause

The Java client went on to the next address only when TCP failed, which took 30 s, and began at the first again each
time. Peers, listeners and the command line's diagnosis took only the first. Python and TypeScript stayed with the first
address that accepted.

## Fix

See [names and addresses](../names-and-addresses.md).

## Test

`NamesTest`, `test_names.py` and `names.test.ts`.

## Cost

None on the path of an append.
