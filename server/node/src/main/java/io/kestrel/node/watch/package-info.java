/** What a node counts and gathers for its operators. */
package io.kestrel.node.watch;
