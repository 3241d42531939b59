# FIX1. A position of a lost history passed for one of the present

**Found by** independent checks of the admitted limits.

**How it showed.** After a false vouch, a bare `after` over HTTP passed over the new history's sale, and the seat sold twice. After a restore,
a card whose load was lost was charged, since nothing matched between the fork and the `after`.

**Cause.** A fork gives positions to other events, and a bare number does not say which history it means.

**Fix.** [Cursors](../cursors.md). One guard, `Numbering`, converts the numbers of every protocol.

**Tests.** `CursorGuardTest` sends a lost cursor through each route and gRPC call. `UmaDbTest` and `TagReadsTest` do so for their paths.
`CursorsTest` forks random trees of histories under wrong clocks. `BarePositionTest` uses real processes, and its two expected failures are now tests.
