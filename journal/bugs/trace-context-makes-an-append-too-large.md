# Trace context made a valid append Invalid

The clients add the context unasked. So in an application with OpenTelemetry, an append that had always worked was refused if it
had 64 entries or 64 KiB of metadata, or came near 8 MiB. With 10,000 events the context takes 660 KB.

**Fix.** Each client leaves the context out of an append that has no room for it. Exempting it from the limits on the nodes would
have raised the size of the largest entry, and not helped with nodes of `2f8ca06c`.

**Tests.** `TracingTest.anAppendWithNoRoomForTheContextGoesWithoutIt`, `check_traces.py` and `check-traces.ts`.
