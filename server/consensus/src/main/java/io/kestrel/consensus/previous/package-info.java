/** All that is needed only to run beside the release {@code 2f8ca06c}, or to take over from it. The next release deletes it. */
package io.kestrel.consensus.previous;
