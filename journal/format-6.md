# Entry format 6 and peer protocol 6: the outline

**The problem.** Five changes need new bytes: elapsed time, retried follow-ups, pools and picks, erasures, and a salt under each batch's hash. A format
can never be dropped once it is released, and each costs users an upgrade with no way back. So they share one, which may change until it is released.
This outline keeps them out of each other's way. A part that is not built by the release is struck from it, and leaves no reserved code.

| Part | Where it goes | State |
|---|---|---|
| Elapsed time | The rows `f` 6, `f` 7 and `e` (`DelayRow`). Due rows and consumers' delays are keyed by it. | Built |
| Declined and retried follow-ups | The rows `f` 3, `f` 4 and `f` 5 (`DeclinedRows`) | Built |
| Cursors | Nothing in the log: a history's id holds its base | Built |
| Pools | Rows that begin with `p` | Built |
| What was picked | An `AppendPart`, flag 4 | Built |
| "None fits", and other refusals of a pick | Reasons 5 and 6 of a closed key | Built |
| Erasures | Rows that begin with `x` | Planned |
| The salt | 16 bytes at the start of the private section, in a batch whose header says 6 | Built |

First bytes of row keys that are taken: `c` (consumers), `e`, `f`, `p` and `x`.

## Rules for every part

- **Rows before new kinds of control record.** Rows are replicated, copied, audited and restored already, and are bounded by the disk. A new kind needs
  its own code in the index, the digest, exports and salvage, and each of those is a place to forget it. Rules are records only because the serial step needs all of them.
- **One test:** `writableFormat() >= EntryFormat.ELAPSED_TIME`. Nothing that `e82adefd` cannot read is written before that, in the log or beside it, and a
  feature that needs it is refused until then.
- **An export holds each part in words,** not as rows, so that an import can check it.
- **New peer messages are protobuf.** A new service is asked only of a peer that agreed on protocol 6. No more fields are probed for with `hasMore`.
- **What only runs beside `e82adefd`** lies in packages named `previous`.

## Pools and picks

    'p'                        1                             there once any pool has been set
    'p' 'd' name               stamp:16 bytes:4 places:4     the pool's header
    'p' 'g' stamp:16 page:1    64 KiB of a kestrel.v1.Pool

    picked = poolCount pool* tagCount tag*

A pool has at most 8 MiB and commits in one batch, so no change of leader leaves half of one. The part has no digest of the request: a resend is expanded with the stored
tags and compared with the stored events, as any other. So nothing in it outlives an erasure. An export has the part in words, but pools as sealed rows, like consumers.
See [picks](picks.md).

## Erasures

    'x' 'b' firstPosition:8       oldHash:16 newHash:16 erased events, as a bitmap             one row for a batch, replaced by a later erasure of it
    'x' 'n' number:8              time, token, events, how far it has been listed             one for a call, without its query

Headers, chain hashes and lengths stay, and the row vouches for the changed body. It names the batch by its old hash, so it touches nothing in another history.
The row is keyed by position, so a read finds its mask with one seek. The archive keeps these rows under `erasures/` too, since a restore to an earlier position lacks them.

## The salt

A batch's hash covers its plain content, so after an erasure anyone could test guesses at a short value against it. Each new batch therefore gets 16 random bytes
under its hash. An erasure replaces them by their own hash, on which all nodes agree, and from which the old salt cannot be found.

| Where | |
|---|---|
| In the header | It would move every offset that all formats share, and headers must not change at an erasure. |
| In a control record | Records go into the index, which would keep the old salt. |
| **At the start of the private section** | It is hashed already, never goes to a subscriber, and is rewritten with the body. |

It costs 16 bytes a batch, which is 0.1% of the on-sale's, and one draw from `SecureRandom`: 0.23 µs of processor time for a batch, in a loop of its own.
A simulation draws it from its seed (`NodeEnvironment.secrets`). Only the leader salts, and only a batch that has events. Every other batch still says format 4:

- A batch of control records has nothing to erase, and every voter must make the same bytes of a founding's rules.
- **An import has no salt.** It runs on each voter apart, and its hashes depend on the lines alone. A salt that is derived from the lines can be guessed along with
  them, so it would take a secret that the operator gives to every run. That can be added without a new format, since each batch says whether it has one.

So imported batches, and those of earlier formats, stay guessable, which a guide to erasure must say.

The first outline kept the new salt in the erasure's row. That was wrong: a row stays in the log for good, and with its salt and its hash anyone could test guesses
at what a *second* erasure takes from that batch. The salt must only ever lie in the batch.

The salt is of no use without erasure, but cannot be added to old batches later. So it belongs in format 6 even if erasure is not built in time.

## Protocol 6

It differs from 5 only by new services, so far. The rebuilt append path will add its own: a bundle to the leader and to a witness, the witness's findings, and the window of
bundles. While a voter speaks only 5, fronts and the leader must still exchange today's bundles and confirmations. That adapter belongs in `previous`, and must feed the
one new path. It must not keep the old path alive.
