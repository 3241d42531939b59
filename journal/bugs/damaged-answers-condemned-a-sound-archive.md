# A burst of damaged answers condemned a sound archive

`torture --edition v7 --replicas 2 --minutes 0.5 --seed 288602644` broke `HEALS_BY_ITSELF`: `kestrel promote` said that the archive was damaged. It was sound, but its bucket
flipped a bit of every answer for 2.3 s. Ten damaged reads in a row counted as proof, and no rest lay between them. A restore reads the same way, and would have advised giving up all later events.

A damaged object gives the same bytes each time. So once six damaged answers differ, the read counts as a failure of the store, and is tried again with rests for as long as any other.
Merely resting between the ten reads would have made real damage slow to report, and only moved the limit. `DamageOnTheWayTest` failed before the fix.

An object's header and a listing are still judged by a count of tries alone.
