/** A crowd on one promo code, with bystanders buying throughout. */
package io.kestrel.lab.bench.storm;
