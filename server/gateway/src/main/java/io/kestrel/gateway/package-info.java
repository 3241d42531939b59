/** The gRPC and HTTP front doors. */
package io.kestrel.gateway;
