/** Postings and idempotency keys, derived from the log. */
package io.kestrel.index;
