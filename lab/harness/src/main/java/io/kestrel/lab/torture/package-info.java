/** Runs real nodes under load and faults, records what their clients see, and has the record judged. */
package io.kestrel.lab.torture;
