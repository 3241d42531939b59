# A node of the training outlived its trainer

**Found by** a look at the machine after scripts that kill nodes. It was seen once, and is open.

**How it showed.** The training's `n3` still ran 48 minutes after its trainer had been killed. `n1` and `n2` were gone.

**Cause,** by reading alone. `LocalNode.spawn` tells `Reaper` of a process only once it has been started. A SIGKILL in between leaves a list with the earlier
nodes and without this one, which fits what was seen. On full cores a start takes long enough for that.

**Not fixed.** The child would have to put its own id on the list before it becomes the node, or watch its parent itself. Either changes how every local
cluster starts, and an idle process that holds no user's data did not seem worth that risk.

**Test.** None: nothing outside the process can place a kill between those two calls.
