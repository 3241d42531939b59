/** {@code kestrel bench}. */
package io.kestrel.lab.cli.bench;
