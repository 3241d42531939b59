/** {@code bench onsale --profile}: where an append's time goes, and what else it costs. */
package io.kestrel.lab.bench.profile;
