/** The HTTP and JSON server. */
package io.kestrel.gateway.http;
