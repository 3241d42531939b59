/** The kestrel command. */
package io.kestrel.cli;
