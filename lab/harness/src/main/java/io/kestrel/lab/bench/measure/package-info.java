/** Instruments: open-loop pacing, waits, pauses, process use, and their course over time. */
package io.kestrel.lab.bench.measure;
