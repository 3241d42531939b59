/** Text as people and their tools write it: files, and times. */
package io.kestrel.protocol.text;
