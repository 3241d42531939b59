/** {@code kestrel tickets}, which starts the example application and whatever it needs. */
package io.kestrel.lab.cli.tickets;
