/** A cluster of real node processes on this machine, for {@code kestrel up}, tests, benchmarks and fault runs. */
package io.kestrel.cli.local;
