/** The kestrel.v1 wire format and its mapping to the model. */
package io.kestrel.protocol;
