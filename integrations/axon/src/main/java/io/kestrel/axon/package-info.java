/** Kestrel under Axon Framework 5: see {@link io.kestrel.axon.KestrelEventStorageEngine}. */
package io.kestrel.axon;
