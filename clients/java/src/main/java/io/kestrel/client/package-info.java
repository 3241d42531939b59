/** The Java client. */
package io.kestrel.client;
