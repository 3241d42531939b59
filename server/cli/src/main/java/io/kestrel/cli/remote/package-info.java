/** Commands that talk to a running cluster. */
package io.kestrel.cli.remote;
