# Clients gave up a large message on a slow link

**Found by** an independent check of the clients (`client-large-read-on-a-slow-link-never-ends`).

**How it showed.** A read that needed 4 s failed within its 10 s. Each copy that a client sent shared the link with the earlier ones. Large appends had the same fault.

**Cause.** All three clients took the lack of a *whole* answer for silence.

**Fix.** Java sees bytes. A part of a message, or a window update, is a sign of life, and nothing is resent behind a message that moves. A node acknowledges a trickling request every 50 ms.

The gRPC libraries of Python and TypeScript show no bytes. But a node sends its headers only with the answer. An overdue attempt is kept if an answer has begun on its connection, or a request
is large, for as long as the node gives its status on a second connection. A `Receive` is kept while its node serves. TypeScript lets arrived answers be read after its event loop was blocked.

| Option, weighed by argument | Verdict |
|---|---|
| Give each attempt the whole time | A frozen node would cost every call its timeout. |
| Probe on the same connection | The probe waits behind the large answer. |
| Only the probe on a second connection | It would keep an attempt on a connection that has been dropped in silence. |

**Test.** `SlowLinkScenarios`, for every client.

**Cost.** In Python and TypeScript a connection that is dropped in silence in the middle of a large message is left only by gRPC's keepalive, after 10 to 20 s. Python's blocking client
starts up to two threads for a read of events or a consumer's call. Their subscriptions still go by a timer that doubles, on messages of about 1 MiB.

**Later.** An independent check (`client-subscription-on-a-slow-link-never-delivers`) showed that TypeScript's timer never doubled, since each new stream's empty first message reset it. Only a later
message that comes promptly does (`read.test.ts`). And asyncio's unary calls show their headers only with the whole answer, so it too makes the call as a stream of one request.

**With the fix taken out.** The scenario fails in each of the three clients when a moving message is no sign of life.
