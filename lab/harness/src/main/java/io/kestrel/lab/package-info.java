/** Benchmarks, fault runs and the history checker. */
package io.kestrel.lab;
