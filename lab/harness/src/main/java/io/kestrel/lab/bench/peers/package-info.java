/** The spread purchase on other stores. Their servers are not part of Kestrel; each says how to get it. */
package io.kestrel.lab.bench.peers;
