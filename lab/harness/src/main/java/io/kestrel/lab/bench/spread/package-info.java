/** The simplest purchase at the highest rate that keeps it quick, on Kestrel and on its peers alike. */
package io.kestrel.lab.bench.spread;
