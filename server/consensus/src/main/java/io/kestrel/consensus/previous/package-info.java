/** All that is needed only to run beside the release {@code e82adefd}. The next release deletes it. */
package io.kestrel.consensus.previous;
