/** Needed only to run beside a node of peer protocol 3. The release that drops that protocol deletes this package. */
package io.kestrel.node.previous;
