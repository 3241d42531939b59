/**
 * A disk that can lose power, fill, stall and fail, slid under an unchanged node as a java.nio file system. It needs
 * no root. It does not see native code's I/O, which is RocksDB's; {@link io.kestrel.disks.NativePowerCut} is for that.
 */
package io.kestrel.disks;
