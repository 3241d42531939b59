# A node of the training outlived its trainer

**Found by** a look at the machine after scripts that kill nodes. It was seen once.

**How it showed.** The training's `n3` still ran 48 minutes after its trainer had been killed. `n1` and `n2` were gone.

**Cause.** `LocalNode.spawn` told `Reaper` of a process only once it had been started. A SIGKILL in between leaves a list with the earlier
nodes and without this one, which fits what was seen. On full cores a start takes long enough for that.

**Fix.** `Reaper.start` runs a shell that waits for a line on its input, and then becomes the command, with the same id. The line is sent once that id is on the
list. If the parent dies first, the input ends, and so does the shell. Local nodes and the three processes of a training start so. The tests' and benchmarks'
other servers still use `watch`. A node that watched its parent itself could not do so while it is frozen.

**Cost.** A shell's start for each process. A command that does not exist now shows as an exit code and a line in the node's log.

**Test.** `ReaperTest.aNodeEndsWithAParentThatIsKilledAsItStartsIt`, which was seen to fail. It had seemed that nothing could place a kill between the two calls,
but the parent can hold the reaper's lock.
