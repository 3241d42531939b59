/** {@code bench views}: the on-sale feeds read views in PostgreSQL. */
package io.kestrel.lab.bench.views;
