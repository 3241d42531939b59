/** Keeps the archive current from a running voter, and gives a restore its index. */
package io.kestrel.node.archive;
