/** What the gRPC and HTTP servers share: threads, the memory budget, and calls on the store. */
package io.kestrel.gateway.call;
