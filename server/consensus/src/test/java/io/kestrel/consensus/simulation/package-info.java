/**
 * A whole cluster on one thread, in simulated time, where everything follows from a seed. Each process runs the real {@link
 * io.kestrel.consensus.core.VoterCore} and {@link io.kestrel.consensus.rejoin.Rejoin}. Only JRaft ({@link StandInRaft}), the
 * disks and the network are stand-ins.
 */
package io.kestrel.consensus.simulation;
