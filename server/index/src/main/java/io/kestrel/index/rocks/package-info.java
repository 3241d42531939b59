/** Everything that knows RocksDB. The rest of the index sees only {@link io.kestrel.index.rocks.IndexStore}. */
package io.kestrel.index.rocks;
