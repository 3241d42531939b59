/** File operations that survive crashes and bad sectors. Nothing here knows of entries or events. */
package io.kestrel.log.io;
