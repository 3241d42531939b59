/** How the machines of one run keep in step. */
package io.kestrel.lab.bench.hosts;
