# The on-sale on separate machines

## The question

On one machine [the aged run is short of cores](where-the-time-goes.md): three voters and the load share 32, and their
threads wait for a core about as long as they run. They also share one disk, and a message arrives in microseconds. So
that machine cannot say whether five voters of 8 cores with a disk each, in three zones 2 ms apart there and back,

1. meet the target on the aged log, a worst p99 of 50 ms or 3 times the floor, from 400 servers and from 4,000;
2. carry 250,000 appends a second for a minute, with every p99 within 100 ms and the leader within 17 µs an append;
3. survive the loss of the leader's zone at the peak, with a pause of 1 s and 3 slow seconds at most.

[The last such runs](five-voters-in-three-zones.md) came before the second index, bundles and witnesses.

**The smallest cluster for it** has the five voters, and two machines for the load in each zone. At 250,000 a second the
load takes about 16 cores, and one machine's link carries under 300,000 packets a second. So three machines would be the
limit themselves, and six of 6 cores should be half idle.

**Our guess beforehand.** A front has a quarter of the clients in place of half, so it should have cores to spare, and
the crowd should wait 100 to 200 ms, mostly in its own queue. 250,000 should fail on the fronts' packets. After the loss
of a zone two fronts carry everything, as on one machine, so the backlog should take over ten seconds to drain.
