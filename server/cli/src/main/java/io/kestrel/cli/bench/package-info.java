/** {@code kestrel bench}. */
package io.kestrel.cli.bench;
