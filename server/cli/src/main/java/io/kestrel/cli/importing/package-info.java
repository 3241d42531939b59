/** {@code kestrel import}: reads JSON lines in parallel, and hands them in order to {@link io.kestrel.node.importing.Importer}. */
package io.kestrel.cli.importing;
