/** What the event loops of nodes and of clients have in common. */
package io.kestrel.protocol.loop;
