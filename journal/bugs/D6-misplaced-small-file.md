# D6. A small file with another's bytes blocked every start

## How it showed

`format` was given the bytes of a checkpoint, and the node said at every start that a later release had written it. A
checkpoint in `vote` was taken for a vote. A vote in `identity` hid that the node had lost data.

## Cause

A checked file does not say what kind it is, so the checksum is right wherever its bytes land.

## Fix

No format has changed. Instead, each of these files is damaged unless it has its own shape: `format` is one number and
names no owner, a vote has its padding, and nothing follows an identity. `log/seals` and `founding-restores` can be done
without, so there an unknown version counts as damage too.

The other small files followed, with [the test of every kind of file](damage-to-each-kind-of-file.md).

## Test

`MisplacedFileTest`, and `SwappedSegmentTest.digestsOfAVersionThatIsNotKnownAreWorkedOutAgain`.

## Cost

A later release must raise the version of `identity` to add a field to it.

## Review

By reading: `4f49d9d` and `a69ddc4f` pad every vote's candidate to 64 characters, and write nothing after an identity,
so none of their files is taken for a misplaced one.
