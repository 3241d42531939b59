# Fault runs after the fixes to consumers and slow voters

They follow [the fix for busy order keys](hot-order-keys.md) and that for [stops inside a collection](slow-voters.md#a-stop-that-falls-into-a-collection).
None found a loss or a wrong answer. **One failed, and its cause is fixed.**

## The runs

| Seed | `torture` with | Commit; cores | Result |
|---|---|---|---|
| 590102 | 3 voters, `--minutes 0.3 --rate 400`, two faults, and a line of logging in `OwnLoad` | Before `66ad664ff`; 4 | Passed. It was made to measure the collector. |
| 590301 | 3 voters, `--minutes 2 --rate 300`, seven faults | `66ad664ff`; 4 | Passed. |
| 590102 | 5 voters, `--secure`, as [it failed](check-of-the-path.md#the-same-seeds-with-more-cores) | `87966bc6e`; 16 | Passed, with 669,425 events. None of 942,221 answers was late. |
| 590302 | 3 voters | `87966bc6e`; 16 | **Failed** `SLOW_VOTER_IS_LEFT`, and then `CONSUMERS_SKIP_NOTHING`. None of 951,293 answers was late. |
| 590303 | 3 voters, `--minutes 1.5`, the six faults that those two had not drawn | `87966bc6e`; 16 | Passed. None of 269,806 answers was late. |
| 590304 | 3 voters, clock jumps and a faulty bucket, as the load for the trials below | `87966bc6e`; 16 | Stopped after the trials. No verdict. |

Other runs used the machine's other cores meanwhile.

**Seed 590102 passed with little room:** settling took 70 s, and the consumers' limit is 90. The log was a third longer than in the run that failed. The strict consumer still had messages
from position 40,000 when the faults ended. Each consumer then got up to 23,000 messages in 15 s, at four to eight a call, with 140 to 210 calls a second from its three workers. The leader that was
stopped for 342 ms at a time was succeeded after 4.8 s, and **named after 5.7,** where promise 15 says five. Its slow disk took 3.6 s, and its slow link 2.7.

## The failure

In seed 590302 the leader was stopped for 278 ms of every 378, and nobody named it in a minute. A round that has failed gives its consumers 5 s and not 90, so that check says nothing here. They stood at
275,889 and 3 of 640,024. The 3 is to be expected, since the workers leave a few early messages until the faults are over.

The logs did not say why, so a leader under the same load was stopped in the same way four times, while its waits were read from the status.

| Trial | Cores used before | While stopped | `busy` | Named |
|---|--:|---|---|---|
| 1 | 3.9 | 1.25, falling to 0.7 | For 4.5 s | Within 4.5 s |
| 2 to 4 | 3.6 to 3.7 | 1.25 to 1.8 | Throughout | Not in 12 s |

Its best second had waits of 35 to 96 ms, so the collector's time hid nothing. **It was excused as busy.** The run's nodes are told that they have two cores, so they count as busy from 1.2, and they really have all
of the run's. Four cores could not show that. It may equally have caused the 14.4 s that were put down to the collector.

| Option | |
|---|---|
| Tell the run's nodes the truth | That changes the test, and leaves the fault in every node that has this flag. |
| Read the affinity and the quota from the system | More code, and only for Linux. |
| **Count at least the cores that the process has used for three seconds** | Chosen. Under a true limit that is never more than the JVM states, so nothing changes there. |

`OwnLoadTest` replays those figures, and fails without the change. Seed 590302 then ran again on `12c307817`, with 16 cores, and the leader with the same stops was named after 2.3 s. A stopped node that still uses three fifths of the most that it ever did stays excused.

## What was drawn

A round lasts four minutes at most, and deals from a freshly shuffled deck of 47 kinds. One episode takes about ten seconds, so a round draws about 30, counting those that come on top of another. A longer
run only has more rounds, so **no length draws all for certain.** The three runs on 16 cores drew all 47 between them, since the last was given the rest with `--faults`. None had read replicas, or so a promotion.

- **590102:** polite stop, freeze, partition, partial partition, delay, loss, power loss, power loss everywhere, damage everywhere, wiped disk, rolled back disk, full disk,
  follower lags, slow disk, failed sync, leader transfer, membership change, wiped majority, vouched restart, accepted loss, cold start with laggards, copy source dies, copy source
  damaged, power loss while compressing, power loss after a commit, stalled threads, stalled round, failed hand over, hung reads, unreachable leader, front lags, front dies, front
  has a wrong index, spare swap, sick node.
- **590302:** kill, polite stop, freeze, partition, leader isolated, leader after leader, loss, power loss, power loss everywhere, flipped bit, damage everywhere, wiped disk,
  rolled back disk, full disk, stalled disk, follower lags, failed sync, leader transfer, amnesia, restart beside the dead, expired seal, power loss while compressing, stalled
  threads, failed hand over, hung disk, hung reads, unreachable leader, front lags, front stalls, front dies, sick node.
- **590303:** one way partition, torn writes, torn writes everywhere, slow disk, clock jump, reboot, leader lost during catch up.
- **590301:** torn writes, torn writes everywhere, failed sync, front lags, front stalls, front dies, front has a wrong index.

The first two also had a faulty bucket, a swapped segment and a forked log.

## Slow links at the full rate

`bench failover` ran again at `f2594d53a`, one round each. With `leader_link`, the p99 from five seconds on was **9,961 ms** against 172 in calm, with 23 slow seconds. With `front_link` it was 82 against 78, and 1,814 over
the whole round. All calls were answered, and the audits passed. The leader's case was not traced.
