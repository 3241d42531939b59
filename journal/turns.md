# Turns: when a line forms, and how fast it moves

[The hot show](hot-show.md) compares turns with groups. This entry is about the line itself. Its options were weighed by
argument and in `TurnsTest`'s simulated time; only the chosen one was run on a cluster.

## The problem

A client retries when it hears that it lost, so the moment of that answer is the store's only handle on a client that it
did not write. Holding every Conflict back would do harm, though: most losers want a seat that is gone, and never come back.

## When a line forms

| Option | What is wrong with it |
|---|---|
| At the second loser on a tag | Fifty buyers lose one seat. They all wait for a retry that none of them makes. |
| When a tag keeps being won while others lose | A limit that refunds keep refilling looks like this. Losers arrive faster than wins release them, so the line grows until deadlines empty it. |
| **When a loser comes back and loses again, to a newer event** | Chosen. It is the definition of a retry storm. It costs each early loser one more attempt. |

A retry may come with a new key on a new connection, so a loser is recognised by its first event's type and tags. That only
orders a queue, so a collision does no harm.

## How fast it moves

A round ends when the tag is won, or when nobody has won for two round trips. A round releases one loser. It doubles after a
round without a win, or after eight wins in which nobody lost twice, and falls back to one when somebody does. So one who
walks away costs one round.

Doubling alone sent 40,000 waiters on a sold-out code home in about sixteen rounds, and each of them reads once more, so
bystanders paid. Beyond the first of each round, losers now leave at a pace that would empty the longest line so far in 2 s, and
at 500 a second or more. The last of a large crowd therefore hears "sold out" 2 s later than it could.

Doubling after every clean round would waste every other attempt, since the second of two released losers always loses.

## Where it lives

On the leader. A line on each node would release one loser a node, and the leader's own would always win the race, so the
others would starve. A follower still turns a doomed append away itself, unless that loser has been there before or the
leader's last fresh head said that the tag has a line.

Clauses with `tolerate` never queue, because many can win a round.

## A wrong guess

We took it that a Conflict over committed events needs no proof of leadership, since counts only grow. But it also says "your
key is unused", and a deposed leader cannot know that. Losers now share a confirmation round; see [bugs](bugs.md).

## Turns became exclusive

Releasing a loser gave it only a chance: the last winner, who had heard first, was often back before it. And a loser kept its place in line after it had won. Of eight workers on one
counter, three won over 1,000 times each in 12 s, and five at most 3 times.

| Option | |
|---|---|
| Only forget a winner's place | A near worker still beats a distant one in every round. `TurnsTest` fails when attempts are not deferred. |
| Delay the winner's Committed | It does nothing about newcomers. Not built. |
| **While one has the turn, defer the others' attempts** | Chosen. The eight won 276 to 278 times each. |

A round now ends with the holder's answer, so the line no longer polls the index. A retry is recognised by its connection as well as by its tags, and only for the same contest, compared in full: two tags with one
`String.hashCode` used to look like a storm, and held a final Conflict for 4.9 s.

**The price** is the rate of a hot tag, since each round now waits for one particular client. The eight won 2,200 and 2,800 times in all, where they had won 3,300 and 5,000 (single runs, on a busy machine).
