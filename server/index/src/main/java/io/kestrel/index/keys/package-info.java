/** The filter of all idempotency keys, and its files. */
package io.kestrel.index.keys;
