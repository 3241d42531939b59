# LOSS1. A true vouch beside a working leader cut an acknowledged sale

Found by an independent check of voting: `vote-true-vouch-cuts-an-acknowledged-sale` and
`vote-vouch-beside-a-leader-splits-the-cluster`.

## How it showed

n3 leads, n1 has rebooted and cannot reach it, and n2 reaches both. A true vouch for n1 began a history, while n2 and n3
went on selling in the old one. If n3 then crashed, n2 followed n1 and cut the last sale. If not, n1 was out for good.

## Cause

The survey took a leader for needless only if the voters that it reached were a quorum. And a pledge bound nothing but
other commands: it was in memory, and its voter went on acknowledging.

## Fix

- No history begins while a surveyed voter has a leader, unless that leader is the base. That alone leaves a race with
  an election, so:
- A pledge is a promise like a vote. It is refused if the log ends beyond the base, is stored in the vote file and the
  seal before it is answered, and stops votes, entries, floors and heartbeats. A leader resigns as it pledges.
- It ends when the voter enters a later history, or on proof that its history never begins (`PledgeKeeper`). A later
  command adds a pledge and lifts none. Each attempt draws its own id, so a release cannot overtake a retry.

## Failed tries

The first proof was "some voter knows of a commit beyond the base". `ForkSimulation` refuted it at seed 1361, where one
process agreed to two histories: after an accepted loss or a false word such a commit can be older than the history. The
commit must be made after the question, so a leader that is asked commits a barrier.

## Test

`PledgeTest`. `ForkSimulation` had no leader that outlived one sale, and judged a true vouch only by the sales before
it. It has both now, and finds each of three planted bugs: a pledged voter takes part (as `d09e3105` does), a restart
lifts a pledge, a pledge ignores the log's end. The exhaustive model in `journal/paths/rejoin-seal` has one history, and
was not extended.

## Cost

Two more synced files for each voter in a vouch. If the base dies, or restarts with no seal, between the pledges and its
step, the cluster waits for another vouch even with every voter running. A vouch needs protocol 5 on all running voters.
