# TypeScript rounded a balance, called an oversized append unknown, and could not use TLS to an IP address

**Found by** independent checks of the clients and of the guides.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `typescript-declined-rounds-its-balance` | A balance above 2^53 differed from `sum`. | `Number(…)` | It and `atMost` stay a `bigint` if a number cannot hold them. Always a `bigint` would break arithmetic and `JSON.stringify` in programs that only count tickets. |
| `typescript-oversized-append-is-unknown` | 36 MB of metadata was `unknown` on every repeat. | Only the data was counted, and gRPC cut the message off. | Any request whose encoding is over 16 MiB is Invalid before it is sent, a read too. |
| `recipe-typescript-tls-to-an-ip-address-fails-on-new-node` | Node 25 and 26 refused to connect. | grpc-js sends the address as the server's name, which TLS forbids. | It is given a stand-in, and the client checks the certificate against the real address. |

**Tests.** The last two of `write.test.ts`. CI has Node 20, so there the scenarios with TLS show only that the new check accepts and refuses the right certificates.

**Cost.** The two fields have the type `number | bigint`, so arithmetic on them needs `Number(…)` to compile.
