/** The gRPC door. */
package io.kestrel.gateway.grpc;
