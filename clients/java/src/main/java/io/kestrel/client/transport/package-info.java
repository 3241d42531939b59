/**
 * gRPC calls over Netty's HTTP/2 frame codec, for a client that lives on one event loop. It is the ordinary wire protocol,
 * without compression. Nothing here is thread-safe or meant for applications, and nothing here ever sends a call again.
 * journal/client-cost.md says why grpc-java's channel is not used.
 */
package io.kestrel.client.transport;
