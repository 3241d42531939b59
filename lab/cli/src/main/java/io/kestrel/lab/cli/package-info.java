/** The lab's subcommands of {@code kestrel}. */
package io.kestrel.lab.cli;
