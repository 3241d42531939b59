/** The benchmarks of size: an on-sale on a long log, and a voter that returns far behind. */
package io.kestrel.lab.bench.scale;
