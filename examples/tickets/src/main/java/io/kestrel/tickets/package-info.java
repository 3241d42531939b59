/** Kestrel Tickets: three rules, a seat map and an audit. */
package io.kestrel.tickets;
