/** The scenarios that run the whole on-sale: in peace, and while machines fail. */
package io.kestrel.lab.bench.onsale;
