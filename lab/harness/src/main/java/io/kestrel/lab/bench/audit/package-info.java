/** The check that ends every run: the log on each node against what the load was told, and against the rules. */
package io.kestrel.lab.bench.audit;
