/** An example of a consumer's worker, which copies events to Kafka. */
package io.kestrel.relay;
