/** The time that a leader stamps events with, which the voters agree on. Start at {@code ClusterClock}. */
package io.kestrel.node.clock;
