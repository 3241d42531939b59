/** A node's figures in the text format of Prometheus. */
package io.kestrel.gateway.metrics;
