/** A real node inside a test: see {@link io.kestrel.junit.WithKestrel}. */
package io.kestrel.junit;
