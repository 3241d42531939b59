# Naming a cluster, and which clients follow a fork

## The problem

A command that was given several addresses guessed which cluster was meant. It took the history that most of them told
of, and doubted a cluster that had only a minority of them, unless one of its voters could be at a silent one. Each
review narrowed the guess, and one case stayed open as an expected failure: with a stranger at half of the addresses and
its own cluster down, `append` committed there. The three clients did not even guess. They took the first ready node.

No rule over addresses can be right, because the list does not say what its author meant.

Separately, every vouch now begins a history. A client that stopped at each new history would turn a power cut into a
restart of every application, and a rebuild of every view.

## What names a cluster

The options were weighed by argument. None is on the commit path, and nothing was timed.

| Option | Why not |
|---|---|
| The operator's `--cluster` name | A rehearsal is started from a copy of the settings, and so has the same one. |
| A new id, drawn at the founding | It needs a new field in the folder, the backup and the archive, and a migration for clusters that have none. |
| The current history's id | Every vouch would outdate every setting. |
| **Any history that the cluster has or had** | Chosen. Nodes publish their ancestors anyway, and each says whether a rehearsal lies between. |

The syntax is `ID@host:port,host:port`. A URL scheme would suggest options that do not exist, and an option beside the
list would not travel in `KESTREL_CONNECT`. Spring and picocli split a list at its commas, which leaves the id on the
first part, so every parser takes the parts too.

A folder's id is read from its voters' own `identity` files. A copy in `cluster.json` would be missing from older
folders, and wrong after a restore into one. Only nodes that run from the folder are asked, as before, since a copy of a
folder has the same id.

A list without an id still works, since programs have them. A client now hears every address before its first call, and
refuses if there are two clusters. That costs the Java client one round trip at its start, and any client up to a second
beside a silent address. It also removed the Java client's handling of calls that were sent before a history was pinned.
A named list passes over a stranger, because a reused address must not stop an application that knows what it wants.

## Who follows a fork

Only the client knows what it has seen, so the node's check stays an exact match. On `OTHER_HISTORY` the client reads
that node's status, and moves if the node is ready, lists the client's history as an ancestor that may be followed, and
shares it as far as the client has seen. So one invariant holds: whatever a client has handed out is true in its
`history()`. Answers that are still on their way from the old history are dropped, and an append among them is resent
with its key.

- **A history for each subscription,** which could outlive a stopped client, lost. An application stores `history()`
  with its checkpoint, and would have stored the new id beside a lost position.
- **After a loss with a dead parent** the client moves, and refuses everything but subscriptions. Letting reads go on
  too needed a rule for their `after`.
- **A client that is given an outdated history** has seen nothing, so it moves at once, and its application may hold
  any position. Stopping it would rebuild every view that restarts after a power cut. It judges the positions that it
  is passed instead. The first idea was to refuse those beyond `lastSeen`, but one `count` before the `subscribe`
  defeats that. Refusing all beyond the fork point stops a reader that resumes from its own deliveries. A subscription's
  position now counts as new only within the range that the client has handed out since. That is still an inference, so
  `subscribe` also takes the history itself, and the guides show that.

## What it does not do

A closed key and a change of the rules take no position, and answers carry no entry index. A client that saw only such
an entry beyond the fork point carries on. It holds no position that has changed its meaning.

To tell an undeclared restore from a stranger, a client still asks whether its own voters are there. That decides only
which error it gives, never where a call goes.

## Wrong guesses

A cluster's first history looked like something that each node could tell by itself. A node of the previous release
lists no ancestors, so during an upgrade two nodes of one history would have passed for two clusters. A node now speaks
for any other that is in one of its histories.
