# A listener bean that is null stopped a Spring application

**Found by** an independent check of the connectors. The fix for lazy listeners had caused it.

**Cause.** Listeners are also found by their declared type. A factory method that returns null has that type, and no bean.

**Fix.** Such a bean is left out, as it was in `d09e3105`.

**Test.** `ListenerTest.aListenerWhoseBeanIsNullIsLeftOut` failed before, under both versions of Spring Boot.
