/** Makes the certificates and tokens of a cluster. Nodes only read them. */
package io.kestrel.cli.credentials;
