/** The gRPC server. */
package io.kestrel.gateway.grpc;
