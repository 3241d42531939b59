/** Forgetting a fan although the log keeps everything. docs/modelling.md explains it; start at {@code Fans}. */
package io.kestrel.tickets.privacy;
