# Many things held more than they were charged

## How it showed

`ChargedMemoryTest` was written to find the next undercharge. It runs a node in a process of its own, makes it keep many
copies of one request, and compares the heap after a collection, Netty's buffers and what TLS has taken from `malloc`
with what the node has charged. Its first runs found these:

| What was held | Live, for each byte charged |
|---|--:|
| A group of many small members, most of all without keys | 1.3 to 1.9 |
| An append of 10,000 small events | 1.2 to 1.4 |
| One small append on an `Exchange` | 1.2 |
| Short metadata | 1.1 to 1.5 |
| Long text with one letter beyond Latin-1 | 1.1 to 1.4 |
| An unread page of a scan or a subscription | 1.1 to 1.3 |
| A connection with an unfinished TLS record | 1.6 |
| A connection with the longest head that was free, or a full table of HTTP/2 headers | 1.3 to 1.9 |
| Three unary reads of short metadata, while one was encoded | 3.4 |
| Three subscriptions of UmaDB to the same, while a page was encoded | 7.3 |

None of these was made to stop a node.

## Cause

The charge knew only of bytes and fields, and the same 16 KiB stood for any connection. The last two rows decoded a
whole page into objects, which took about twenty times its bytes, and as many threads could do that at once as there are
loops or cores.

## Fix

- Members, events, entries of metadata and wide text are charged for (`RequestSize`), by every decoder and for forwarded
  appends.
- A page counts a quarter more. A connection counts 20 KiB, and 8 more with TLS. An unfinished TLS record is charged
  like an unfinished frame (`TlsRecords`). Short heads and buffers are charged too, though they need no room.
- A unary read is encoded from the log's bytes (`ReadCodec`). UmaDB's pages are decoded one message at a time.

## Test

`ChargedMemoryTest` failed for the rows above before the fixes. It has every gRPC method and the routes of HTTP, in each
extreme shape, waiting in the node or unread, and connections that strangers and tokens leave unfinished. Over TLS, with
a token, it has those connections and each kind of request in one shape. After each, the charge must be zero, and the
memory back where it was.

It measures a node at rest, so `PackedPagesTest` holds the last two rows. It has a sole voter, so it does not measure
what a forwarded append holds on either node, nor TLS from the JDK.

## Cost

A token gets a fifth fewer connections from its part of the account, and about two fifths fewer over TLS. A request
counts up to twice as much as before, so overload begins sooner. That at first
[shut out some legal appends](raised-charges-refused-legal-appends-for-ever.md). A message of UmaDB's ends after 16,000
names, even if its batch size is larger.

## Review

Forwarded appends, which the test does not measure, [could stop the leader](forwarded-appends-exhaust-the-leaders-heap.md).
TLS from the JDK is still not measured.

The test gives a case five attempts. In a run on busy cores that logged each, 3 of 461 cases took a second one and none a
third. Each time the process had grown once by 6 to 10 MB, and kept that after the clients had gone. A charge that is too
low in every attempt still fails, and one that is not given back fails at once. The attempts do hide what is held only
now and then, or only the first time, and so does the allowance of 256 KiB for a case that is charged little more.

## A deeper stack

`ChargedMemoryTest` failed in a full run on `024a41bc`, and again alone: a waiting append of UmaDB's held 10,880 bytes, and was charged 10,080. The allowance is 524 for each of its 500 calls, so
it had passed narrowly before. Printing every margin showed that other calls with a thread have 4 KB to spare. This one waits deeper, since it looks its key up and resends. It and /dcb's append
are now charged 4 KiB more. Raising every thread's charge would have cost small nodes subscribers.
