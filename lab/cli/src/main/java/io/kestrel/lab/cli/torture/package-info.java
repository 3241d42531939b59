/** The {@code torture} command, and the main class of the nodes that it starts. */
package io.kestrel.lab.cli.torture;
