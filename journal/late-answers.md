# Answers that came late when the cores were full

**Problem.** `torture --rate 10000` on 8 cores broke `ANSWERED_IN_TIME` thousands of times a round. Three nodes and their clients
want far more than 8 cores then. About 60 threads are runnable, so each gets an eighth of a core, and 300 ms of work takes 2.5 s.

**How we found out where.** A scratch build stamped each late append when it was sent, read by the node, answered, received, and
handed to its caller. Means of the worst tenth, in the worst ten seconds, on seeds 585062842 and 521024839:

| Where it waited | Before | After the changes to the store | After the change to the run |
|---|--:|--:|--:|
| In the Java client, past its deadline | 2.7 s | 0.25 s | 0.25 s |
| Unread, in the socket of a running node | 6.7 s | 3.5 s | 5 s at first, 2.8 s with the rehearsal |
| In the node, past its deadline | 0.7 s | none | none |
| In the run's own HTTP client | 6 s | 12 s | 0.6 s |

**The Java client** kept deadlines on its event loop, whose timer queues behind every other task and behind each pass over the sockets.

| Option | |
|---|---|
| Let the timer jump the queue | One pass over the sockets took seconds by itself, and a callback can hold the loop too. |
| A second thread that answers overdue calls | Callbacks would no longer all run on the loop, which `AsyncClient` promises. |
| **A caller that blocks keeps its own time** | No new thread. It cannot know what was sent, so it says Unknown, 250 ms late. |

An asynchronous call is still answered by the loop, and so is as late as the loop is. So is `decide`.

**The node** had two HTTP loops, and in a process that has just started a request costs a millisecond or two. Callers pile up at the
slowest door. Each then got its whole timeout, since the clock began when the request was read. Now:

- The deadline runs from when the kernel received the request (`TCP_INFO`), and one that is overdue is refused unparsed.
- HTTP has up to four times as many loops as gRPC, which under fair scheduling is four times the share.
- The way of a request is rehearsed 300 times before the port opens.

**The run itself** used the JDK's `HttpClient`, which passes all requests through one selector thread and a pool. Appends that the node read
and answered within 70 ms spent 3 to 8 s in there, and the check charged that to the node. The run now writes to sockets of its own, on the
caller's thread. It also no longer allocates 16 KB of JSON buffers for each errand, which had been most of its heap. The check, its 3 s,
the moments at which it reads the clock, the rates and the seeds are as they were. Nodes now get more HTTP requests, not fewer.

**Wrong guesses.** The client's throttle was the suspect. It never held an answer back, but it did let calls go with their time nearly used
up, so that only a third of the load committed and 30,000 errands were open at once; [overload](overload.md) has the cure. Pauses of the
collector were another: the longest was 430 ms.

**What is left.** The run still charges the store for the time that an errand waits for one of the run's own carrier threads. That alone broke one
round, by 90 ms. And a node's compiler takes about half of its processor time for the first minute, which is when the margin is thinnest.
