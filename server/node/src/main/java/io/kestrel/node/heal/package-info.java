/** Finds damage and divergence in this node's copy of the store, and puts it right from the other replicas. */
package io.kestrel.node.heal;
