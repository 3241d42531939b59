/**
 * Flow control: the {@link io.kestrel.client.flow.ConcurrencyLimit} on a client's calls in flight, and their deadlines.
 * Applications do not use it. Everything here is confined to the client's event loop, unless it says otherwise.
 */
package io.kestrel.client.flow;
