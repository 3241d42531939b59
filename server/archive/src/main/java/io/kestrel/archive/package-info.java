/** What an archive holds, and how it is written and read. Nothing here knows of a running node. */
package io.kestrel.archive;
