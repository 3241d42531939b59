# Java's consumer and admin calls waited too long (HANG6)

**Found by** an independent check of the Java client. They ignored their timeout while a callback held the client's thread, and a worker
waited a third of its timeout on a frozen node.

**Cause.** Their timers ran on that thread, and only calls on an `Exchange` noticed silence.

**Fix.** Each is a `LoopCall`, which the `Backstop` watches. Messages that come after their caller has left are given back. A call that can be
repeated has a `SilenceWatch`, which pings the node and leaves it after 1.2 s with no byte from there. The 600 ms of appends would be too
short: a node that thaws within a second could send the messages before it sees the call's end, and so count an attempt.

A consumer's `after` is also judged like any stored position, in all three clients, so that one of a lost history is refused.

**Test.** `UnaryCallsTest`. **Cost.** A ping for each 300 ms that such a call waits. Finding a node counts towards an admin call's timeout.

**With the fix taken out.** The tests of a held thread and of a frozen node fail without the backstop and the silence watch.
