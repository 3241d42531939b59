/** What the gRPC and HTTP doors share: threads, the memory budget, and calls on the store. */
package io.kestrel.gateway.door;
