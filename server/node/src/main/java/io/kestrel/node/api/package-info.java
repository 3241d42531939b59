/** What a node offers to the gateway and to its peers, and the limits that every part of it observes. */
package io.kestrel.node.api;
