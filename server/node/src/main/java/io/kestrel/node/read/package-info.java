/** Reads and subscriptions. Every node serves them from its own index and log. */
package io.kestrel.node.read;
