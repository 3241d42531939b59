/** Who may connect and what they may do: TLS, tokens, and the limits on those who have shown none. */
package io.kestrel.gateway.access;
