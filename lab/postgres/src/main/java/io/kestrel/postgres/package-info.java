/** A real PostgreSQL server for tests and benchmarks. */
package io.kestrel.postgres;
