# `top` miscounted calls

**Found by** an independent check of scopes (`scope-top-miscounts-reads`).

**How it showed.** UmaDB's reads were not counted, and an HTTP read of five queries counted five times.

**Cause.** It sampled where the store is asked, which a call may do often or by another way.

**Fix.** Each handler counts its read once, and a call its append once.

**Test.** Both tests of `TopCountsTest` failed without the fix.

**Cost.** Explanations are not counted.
