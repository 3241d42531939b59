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

## Whose time it was

**Problem.** Seed 965919537 (`v2`, TLS, 10,000 a second, alone on 8 cores) still failed in about one run of three. A scratch build stamped every slow append: when it entered the client, when its future completed,
and over HTTP each write, each read, and when the kernel had received what was read. [Three of six runs failed](fault-runs.md#seed-965919537-with-every-slow-append-traced), and the trace holds 685 late answers.

| Whose time | Late answers | What the trace showed |
|---|--:|---|
| The Java client | 0 | Every slow call's future completed within 270 ms of its deadline. The errand then waited up to 2.5 s among 20,000 others for a carrier thread. |
| Over HTTP, late only with the run's own time | 572 | A reply lay in the socket for up to 2 s, or the run took up to 3 s between connecting and its first byte. The node had mostly taken seconds too. |
| Over HTTP, late by the node alone | 111 | Up to 4.9 s past the deadline. A handshake took up to 5 s, and a request up to 5 s. |
| A stock gRPC client | 2 | They were not traced inside. |

So both were at fault. The earlier runs with thousands of late answers from the client did not recur, and are only presumed to be that same wait.

**The run** was changed, for a trial, to record how much of an append was its own (`CallerDelay`), and to subtract that in the check of the deadline. That is the time since the client completed the future, the time since the last byte of a
reply reached the socket (`TCP_INFO`), and the time between connecting and the first byte of a handshake. Connecting, the node's half of a handshake, timeouts and broken connections still count in full. Where the kernel
cannot be asked, a reply's wait counts too. The limit of 3 s, the rates, the seeds, the threads that make the calls and the times that all other checks use are as they were.
That change was not kept. It did not make the seed pass by itself, and with the node's change no answer was late by the old and stricter measure either. [Its code](paths/caller-delay) is kept.

**The node.** In a profile of a late node, 15 to 30 s after its start, each of its eight HTTP loops got a fifteenth of a core. No one method stood out, and in the worst five seconds the handshakes' own computation was a quarter of their work.

| Option | |
|---|---|
| **Twice as many HTTP loops, up to 32** | On full cores that is a larger share. The worst answers are in [the table of runs](fault-runs.md#seed-965919537-with-every-slow-append-traced). |
| A cheaper key exchange | Not tried. It was an eighth of the work at most, and would give up the post-quantum one. |
| Fewer handshakes at once from the run | Not tried, since it would make the test gentler. |

**What is left.** The runs are few, and an event that fails one in three can hide in them. The extra loops were measured only with this seed. They also apply to a node with a machine to itself, and to one with a single core, which now has two.
