/** {@code bench history --aged}: the on-sale, from cold, on a model of 30 billion events. See journal/aged-model.md. */
package io.kestrel.lab.bench.aged;
