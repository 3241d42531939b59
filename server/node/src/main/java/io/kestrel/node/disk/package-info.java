/** Keeps the log small, and says when the disk will be full. */
package io.kestrel.node.disk;
