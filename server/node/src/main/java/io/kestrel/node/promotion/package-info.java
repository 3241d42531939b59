/** Turns a stopped read replica's folder into a founder's of a new history. */
package io.kestrel.node.promotion;
