/** Decides the order of appends. No I/O, threads or clock of its own. */
package io.kestrel.sequencer;
