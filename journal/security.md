# Locking the doors

**The problem.** Every port was open to whoever could reach it. The lock must not slow a path that takes 120,000 appends a
second over a few hundred long-lived streams, and those streams are also why checking a token only when a call begins is
not enough: a revoked token would work for days.

## Where tokens live

| Option | For | Against |
|---|---|---|
| In the replicated log | One change reaches every node | `init`, `vouch` and `status` are needed exactly when there is no log or no majority. A restore would bring revoked tokens back. |
| Signed tokens that expire | No list | Revoking needs a list after all, and expiry trusts clocks |
| **A file on each node** | Works in every state; deployment tools already copy files | A node that misses the copy keeps the old list |

A secret is 256 random bits, so plain SHA-256 is enough, and a slow hash would only give strangers a way to burn processor
time. All calls with one token share a `Pass`, and reloading the file writes to it. A request on an open stream therefore
pays for volatile reads only. An HTTP request or a new gRPC call pays for one hash.

A revoked stream ends as *unavailable*, not *unauthenticated*. The client then reconnects as after any failure, and either
shows the token's successor or is refused for good. One rule gives both rotation and revocation.

## TLS

Client ports use Netty, so BoringSSL plugs in, with the JDK as a fallback that a test also runs. Peers use blocking
sockets, and at first the JDK's TLS. They now drive BoringSSL's engine too, since the JDK's ciphers are
[slow in a node that has just started](starved-cores.md#a-restart-on-full-cores).

TLS is layered over a plain socket, and it is the plain socket that is closed. The first plan was to have `Sockets` hand
out `SSLSocket`s, but closing one waits for a blocked writer, and the thread that closes silent links is the one that times
every peer call. One frozen peer would have stopped them all.

Membership is a URI in the certificate, not just the authority's signature, because a company's authority signs much else.
It is not checked against the list of voters: replicas and joining nodes are in no such list.

## Floods

A cap on connections bounds memory, but hands the node to whoever fills it first. A cap for each address fails behind a
proxy. So connections without a token are counted apart, by bytes, and when they overflow the oldest from the heaviest
address goes. A real client is a stranger for one round trip or two, and is hard to push out in that time.

Reading the doors for this found two holes that had nothing to do with tokens: an unfinished URL could hold 256 KiB outside
every budget, and a gRPC call that never sent its message was free. Both are now charged to their connection.
Poking a running node found a third: gRPC logged a stack trace of some 35 lines for each bad frame, from anyone.

Faults were planted to see that the tests notice. The flood of unfinished requests did not notice the loss of both memory
limits: the node still served afterwards. It stays, and `LobbyTest` and `HeadMeterTest` now hold those limits exactly.

## A wrong turn

The first version took the token as a Basic password too, so that a browser would ask for it. But a browser then adds it to
requests that other pages cause. The console asks for the token itself, and only Bearer is accepted.

## Tokens without TLS

With `--tokens` and no `--tls`, a read replica with no token read the whole log through the peer port, and appended.

| Option | |
|---|---|
| Peers show a token | A second way for nodes to prove themselves, and an admin's secret on every node, sent in the clear |
| Allow it with `--insecure` | The operator would still believe that the tokens mean something |
| **Refuse to start** | Chosen. `kestrel certs` makes both at once, so it costs nothing. |

## Web pages

A node on loopback took any `Host` and `Origin`. It already refused `Sec-Fetch-Site: cross-site`, which we had thought enough. It is not:
another port of `localhost` is the same *site*, and after DNS rebinding the page and the node are even the same origin.

Requiring a JSON content type would stop the first but not the second, and break every `curl -d`. So `Origin` must match `Host`, and `Host` must be a name that
no stranger controls. A node with tokens skips the second check, since a page has no token to send, and so needs no list of its load balancer's names.

## Private files

Giving each file mode 600 would miss those that RocksDB writes, and Java cannot set the umask. So the folder is closed instead. A folder that holds others'
files is only warned about: `--data /tmp`, run as root, must not lock everybody out of `/tmp`.

## The audit log

Logging in each admin handler would miss the next one to be written. The line comes from the permit instead, for every call that needs `admin`, and a method
that nobody has classified needs `admin`. Denials are rate-limited for each token apart, or a flood of strangers could hide what one holder tries.

## Probes and metrics

Load balancers and supervisors must reach `/healthz` and `/readyz` without a token, so those two answer with a status code and nothing else. Prometheus has a
grant of its own, `metrics`, so that its token cannot read events.
