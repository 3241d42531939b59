/** The commit path, reads, subscriptions and healing. */
package io.kestrel.node;
