/** What a node is started with. */
package io.kestrel.node.config;
