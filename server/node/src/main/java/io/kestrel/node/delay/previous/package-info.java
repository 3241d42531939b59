/**
 * Until a cluster writes entry format 6, its delays run on the log's timestamps. These classes find the leaps of that time which must
 * not count. They can go once no cluster runs at format 5.
 */
package io.kestrel.node.delay.previous;
