/** A node's machine as the harness sees it from outside, and the disk and clock that the node sees from inside. */
package io.kestrel.lab.torture.machine;
