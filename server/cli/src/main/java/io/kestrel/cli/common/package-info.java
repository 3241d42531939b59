/** What every command shares: addresses, output, failures and exit codes. */
package io.kestrel.cli.common;
