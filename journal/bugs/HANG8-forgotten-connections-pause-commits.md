# Connections that a firewall forgot paused commits

**Found by** an independent check under load (`load-forgotten-connections-pause-commits`).

**How it showed.** Commits paused for over two seconds, though new connections worked.

**Cause.** A silent connection was closed only after two seconds.

**Fix.** When one misses a ping, a voter dials a second. If that is answered and the first stays silent for another 250
ms, it is closed. The end of a control connection that has a successor is no sign of a death, or it would start a second
election. A shorter limit alone would have dropped every connection to a peer that pauses for a second.

**Test.** `ForgottenConnectionsTest` failed without the fix. The script paused for 1.0 to 1.8 s in six rounds and for
5.5 s in one, on a machine whose load was about three times its cores.

In a second run, at twice its cores, two of seven rounds took 2.3 and 3.5 s. There the election took over a second after
the leader had stepped down. Why was not traced, and the script was not run on a quiet machine.

**Cost.** One more connection for each one to a paused peer. A connection that loses packets for 0.9 s is replaced.
