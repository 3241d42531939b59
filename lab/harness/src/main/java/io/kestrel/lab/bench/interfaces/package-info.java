/** The same operations through every interface, side by side. */
package io.kestrel.lab.bench.interfaces;
