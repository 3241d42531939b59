# The audit log showed another call than was made

**Found by** an independent check of scopes (`scope-audit-log-shows-another-query`,
`scope-padding-hides-a-consumer-from-the-audit-log`).

**How it showed.** Two queries were logged alike, and escaped repeats pushed the real type out of the line.

**Cause.** Each protocol abridged raw text in its own way. Invisible characters became spaces, and a path kept its
escapes.

**Fix.** `AuditedArguments` writes the values of either protocol as compact JSON, with repeats dropped only within a
list. The path is logged as it was routed.

**Test.** `AuditedCallsTest` failed without the fix.

**Cost.** A gRPC call's arguments are JSON in place of protobuf's text.
