/** The gRPC and HTTP servers. */
package io.kestrel.gateway;
