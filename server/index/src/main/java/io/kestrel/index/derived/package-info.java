/** What the structures that stand in front of RocksDB have in common. */
package io.kestrel.index.derived;
