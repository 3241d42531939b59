/** Kestrel Tickets in the browser. Start at {@link io.kestrel.stadium.TicketsApp}. */
package io.kestrel.stadium;
