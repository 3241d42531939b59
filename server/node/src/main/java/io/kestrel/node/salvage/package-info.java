/** Keeps the events that are cut from a node's log, so that an operator can get them back. */
package io.kestrel.node.salvage;
