# Trace context

**Problem.** A trace ended at the append, so nobody could go from a late mail to the sale that caused it.

| Question | Chosen | The other way |
|---|---|---|
| Where does it travel? | In each event's metadata, which every protocol, export and backup has already, and which keys already ignore | A field of the append would be stored once, but a reader often gets only some of an append's events. |
| Which propagator? | The W3C's, named directly. Node's API has none, so there it is the global one, filtered by name. | The global one adds baggage, which the log would keep for good. In Java it is also unset under Spring Boot. |
| Spans of our own? | None | They need a tracer from the application, and so a setting. |
| A subscription? | The application resumes each event's trace. | A delivery has events of many traces. A generator that set the context around `yield` would leak it into its caller. |

A Java decision runs on the client's event loop, in a group with other callers' decisions. So its context is taken on the
caller's thread, and added to its own member (`TracingTest.eachDecisionOfACrowdHasItsOwnCallersSpan`).

Without OpenTelemetry, a Java append tests one `static final` flag and makes no object. With it, each event is copied once.
Neither cost was measured.
