# Answers that came late when the cores were full

**Problem.** `torture --rate 10000` on 8 cores broke `ANSWERED_IN_TIME` thousands of times a round. Three nodes and their clients
want far more than 8 cores then. About 60 threads are runnable, so each gets an eighth of a core, and 300 ms of work takes 2.5 s.

**How we found out where.** A scratch build stamped each late append when it was sent, read by the node, answered, received, and
handed to its caller. Means of the worst tenth, in the worst ten seconds, on seeds 585062842 and 521024839:

| Where it waited | At first | After the first changes to the store |
|---|--:|--:|
| In the Java client, past its deadline | 2.7 s | 0.25 s |
| Unread, in the socket of a node | 6.7 s | 3.5 s, and 5.6 s once the run sent more |
| In the run's own HTTP client | 6 s | 12 s |
| In the run's own scheduler | 0.5 s | 1.6 s, and later 3.7 s |

**The Java client** kept deadlines on its event loop, whose timer queues behind every other task and behind each pass over the sockets.

| Option | |
|---|---|
| Let the timer jump the queue | One pass over the sockets took seconds by itself, and a callback can hold the loop too. |
| A caller that blocks keeps its own time | Tried first. It left asynchronous callers late, and hid that from the run. |
| **The JDK's timer answers an append that was made off the loop** | It cannot know what was sent, so it says Unknown, 250 ms late. Such a caller could never count on the loop for its callbacks. |

Blocking reads keep their own time. `decide`, and calls made on the loop, are still as late as the loop is.

**The node** had two HTTP loops, and in a process that has just started a request costs a millisecond or two. Callers pile up at the
slowest door. Each then got its whole timeout, since the clock began when the request was read. Now:

- The deadline runs from when the kernel received the request (`TCP_INFO`), and one that is overdue is refused unparsed.
- HTTP has up to four times as many loops as gRPC, which under fair scheduling is four times the share.
- The way of a request is rehearsed 300 times before the port opens. On a starved machine that keeps the port closed for seconds longer.
- A queue that stands in the sockets is shed (`Overflow`). Served in order, it stood at the longest timeout.
- Connections are accepted on a thread of their own. This came last and mattered most: `ss` showed 100 to 400 connections waiting to be
  accepted for 5 s after a start, where no shedding could reach them.

**The run itself** used the JDK's `HttpClient`, which passes all requests through one selector thread and a pool. Appends that the node read
and answered within 70 ms spent 3 to 8 s in there, and the check charged that to the node. The run now writes to sockets of its own, on the
caller's thread. It also no longer allocates 16 KB of JSON buffers for each errand, which had been most of its heap. The check, its 3 s,
the moments at which it reads the clock, the rates and the seeds are as they were. Nodes now get more HTTP requests, not fewer.

Its errands also waited up to 3.7 s for a carrier thread before they could read the clock. A turnstile that let only a few errands work at
once did not cure that, and with spare carriers it took the nodes' share of the cores. Now the pacer holds errands back while 1,000 threads are queued.
A round makes 4.3 to 5.5 million attempts, where it made 3.5 to 3.8.

**Wrong guesses.** The client's throttle was the suspect. It never held an answer back, but it did let calls go with their time nearly used
up, so that only a third of the load committed and 30,000 errands were open at once; [overload](overload.md) has the cure. Pauses of the
collector were another: the longest was 430 ms.

**What is left.** The run still charges the store for what remains of that wait, which has reached 2 s. A node's compiler took about half of its
processor time for the first minute, which is when the margin is thinnest.
