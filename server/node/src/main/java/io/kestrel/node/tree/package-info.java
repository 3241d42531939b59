/**
 * Read replicas, and the tree in which they follow the voters. Every node runs a {@link Feeder}, which hands committed
 * entries to a few children. A read replica also runs a {@link ReplicaFetcher}, which takes them from its parent, and a {@link
 * ParentSearch}. Nobody holds the whole tree: summaries flow up as {@link SubtreeSummary}es and down as {@link ClusterView}s.
 *
 * <p>The tree's shape affects only speed. Safety rests on three things: only committed entries are fed, each request
 * names the child's last entry by its hash, and a fresh head always comes from the leader.
 */
package io.kestrel.node.tree;
