/** The traffic of an on-sale, sent through the public client. {@link io.kestrel.lab.bench.load.OnSale} is the way in. */
package io.kestrel.lab.bench.load;
