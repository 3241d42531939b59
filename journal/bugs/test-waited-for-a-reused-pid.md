# A test waited for whoever had been given a dead process's pid

## How it showed

On a busy machine `OperatorsGuidesTest` never ended. It hung while it cleaned up, where its time limit could not end it.

## Cause

It killed every command that it had ever started, and waited with `Process.onExit`. For a process that is long gone, the
JDK looks its pid up again. That pid had meanwhile gone to a thread of a node which the test would only kill next. A thread
dump showed the wait for that pid, and `/proc` showed whose it was.

## Fix

`Processes.kill` does nothing for a process that has ended. The tests and benchmarks that may clean up after such a process
use it.

## Test

None forces it, since a test cannot choose its pids without privileges.
