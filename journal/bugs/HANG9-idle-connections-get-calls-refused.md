# Idle connections got calls refused

**Found by** an independent run of `bench onsale` against a small replica, and a lead about 3,000 idle subscriptions.

**How it showed.** The replica answered "overloaded" with no load. A new connection's append was refused beside idle
subscribers.

**Cause.** Connections were charged to the same group as requests. Four hundred of them left a small replica room for an
answer of about half a megabyte, and less beside their subscriptions. Our first test passed, because its answer of a
whole megabyte got the overdraft: only middling ones were refused. Subscribers, and those who had been refused, could
also take the last connection.

**Fix.** Connections are a group of their own. When a token is down to its last ones, calls that stay open are refused,
and HTTP answers close their connections. An answer that could never fit says so.

At first every HTTP answer closed its connection then. Callers that connect until they are refused never were, so only
refusals do.

The test then failed once in CI. Pages that are being read can take half of what is free, and with it the room of the
last connections. With that forced, it failed 30 times of 30. So each token has a sixty-fourth of the account for spare
connections, whose room does not depend on how many others it has.

**Test.** Both tests of `IdleConnectionsTest` failed without the fix.

**Cost.** One token can hold more of the account, since it has three groups. A node takes fewer
subscribers that each have a connection.

**Still open.** [HTTP reads on a returned voter](http-reads-starve-on-a-returned-voter.md) were not looked into. Idle
gRPC connections can still reach the limit on connections.

An independent check counted 329 subscribers on a small replica, where the guide says 450, and found that about 500 idle
connections kept every new one out, where it says 900. The charges were too high. By the live heap of a small replica, over 250 of
each, an idle HTTP connection holds 3.3 KB, and a subscriber 11.3 KB with its connection. They were charged 20 and 36 KiB, and
now are 8 and 20, with 6 more for TLS. Both cases of `SmallNodeCapacityTest` failed before, at 515 and 327. Closing the longest
idle connection for a new one was not built, so the limit on connections still keeps new ones out.

That was too little for gRPC: `ChargedMemoryTest` showed 19 KB of heap once a client has filled its table of headers. So those are
charged 20 KiB again, and a small node still takes only about 500 of them
(`SmallNodeCapacityTest.aSmallNodeTakesAsManyConnectionsOverGrpc`, expected to fail). The fix to try is to charge for the table as it fills.
