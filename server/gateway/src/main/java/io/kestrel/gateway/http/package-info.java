/** The HTTP and JSON door. */
package io.kestrel.gateway.http;
