/** One node, as run in production. */
package io.kestrel.cli.node;
