/** How the event loops at both ends of a connection wait for work. */
package io.kestrel.protocol.loop;
