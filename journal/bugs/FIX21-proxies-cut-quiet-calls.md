# A proxy cut calls that had nothing to say

**Found by** an independent check of the guide to proxies, with `umadb-idle-subscription-dies-behind-a-proxy`.

**How it showed.** Behind nginx with a read timeout of 5 s, these all failed after 5 s: UmaDB's subscriptions (idle, for a future
position, and with every event filtered out), `Health/Watch`, an idle `Exchange`, and a worker's long poll in either protocol.

**Cause.** Only Kestrel's own scans and subscriptions have a message for "nothing yet".

**Options.**

| What to send | Outcome |
|---|---|
| An empty message | The first guess, and it passes the script. By its source, UmaDB's client takes an empty batch for the end of the stream. A subscription would stop with no error, and a read would be cut short and pass for whole. |
| An empty or padded DATA frame | Not tried. Netty and Envoy count those as an attack, and close the connection. |
| The next message, byte by byte | Its length comes first, and is not known yet. |
| An HTTP/2 ping | Chosen. No application sees it, and one guard in `Http2Connection` covers every method. |

**Fix.** A connection with an open call is pinged once it has been silent for 1.5 to 3 s. nginx times the wait for a response's headers
as a whole, so a long search, a streamed count and a long poll send theirs early. Other calls do not, since headers switch off a client's
retry policy. Over HTTP, a long read or poll sends a space every 3 s. That settles its status, so a poll that fails later has no messages.

**What remains.** A proxy that times each stream by its messages, as Envoy does, does not count pings. UmaDB's protocol has nothing safe
to send through one. Only nginx was tried.

**Test.** `Http2Test.quietCallsGetHeadersAndPingsButNoEmptyMessage` and `QuietHttpCallsTest`. By hand, each call above lasted 14 s behind that
nginx, the subscriptions with `umadb` 0.7.8 from PyPI.
