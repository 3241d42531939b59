/** Finds the tokens and tags that are busiest on one node. */
package io.kestrel.node.sample;
