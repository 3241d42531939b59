/** The threads and queues that the rest of the node runs on. Every queue here is bounded. */
package io.kestrel.node.work;
