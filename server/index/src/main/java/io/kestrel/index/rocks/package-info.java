/** RocksDB: its settings, its files and their checks, behind {@link io.kestrel.index.rocks.IndexStore}. */
package io.kestrel.index.rocks;
