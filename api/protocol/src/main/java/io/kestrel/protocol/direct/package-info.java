/**
 * The busiest messages, written from the model and read into it with no generated objects between. The bytes are those
 * that the generated code makes, and a test holds the two to that. Only messages from a node are read here; the gateway
 * reads a client's requests, far more strictly.
 */
package io.kestrel.protocol.direct;
