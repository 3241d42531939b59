/** The commands that take a backup and restore one. */
package io.kestrel.cli.backup;
