/** The {@code umadb.v1.DCB} service, so that clients written for UmaDB work unchanged. */
package io.kestrel.gateway.umadb;
