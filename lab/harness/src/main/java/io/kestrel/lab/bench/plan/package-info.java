/** The size and timing of a simulated on-sale. */
package io.kestrel.lab.bench.plan;
