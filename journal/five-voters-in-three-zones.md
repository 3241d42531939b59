# Five voters in three zones

## The question

On one machine the voters and the load share 32 cores, and a message arrives in microseconds. So it cannot show whether five voters of 8 cores, 2 ms apart, carry the on-sale at
120,000 appends a second, whether the leader's link, a front's packets or cores give out first, or whether three survivors carry it when the leader's zone is lost.

The smallest cluster for that has five voters and six machines for the load. In an earlier run one such machine gave out between 30,000 and 60,000 appends a second, and each zone needs the same number.

**Our guess beforehand.** The leader takes in about 85 MB/s of uncompressed bundles and sends 75 of batches, a fifth of what such a machine carries. A front with half the clients has about
200,000 packets a second, of 290,000. So fronts should give out first, and the survivors should be close to that.
