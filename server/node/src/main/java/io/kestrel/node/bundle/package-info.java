/** The messages between a front and the leader: a {@link io.kestrel.node.bundle.Bundle} of appends, and its verdicts. */
package io.kestrel.node.bundle;
