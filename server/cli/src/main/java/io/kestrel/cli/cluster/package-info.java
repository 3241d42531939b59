/** Commands for a cluster on this machine. */
package io.kestrel.cli.cluster;
