/** Recovery of the log's end after a crash, and the finding and repair of damage anywhere in it. */
package io.kestrel.log.repair;
