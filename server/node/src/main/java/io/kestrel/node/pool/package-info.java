/** Pools in the log, and how the leader loads those that picks name. Start with {@link io.kestrel.node.pool.PoolsInUse}. */
package io.kestrel.node.pool;
