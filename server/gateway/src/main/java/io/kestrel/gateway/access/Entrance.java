package io.kestrel.gateway.access;

import org.jspecify.annotations.Nullable;

/**
 * The checks that both servers share.
 *
 * @param tls null if clients connect in the clear
 */
public record Entrance(Lobby lobby, @Nullable ServerTls tls, Tokens tokens, SiteCheck sites, AuditLog audit) {}
