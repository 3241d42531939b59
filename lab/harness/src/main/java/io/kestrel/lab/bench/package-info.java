/**
 * The benchmarks of BENCHMARKS.md. A {@link io.kestrel.lab.bench.Scenario} gets a {@link io.kestrel.lab.bench.Run},
 * opens a {@link io.kestrel.lab.bench.TestBed} from it, drives a load, and fills in the report.
 */
package io.kestrel.lab.bench;
