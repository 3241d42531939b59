package io.kestrel.gateway.access;

import org.jspecify.annotations.Nullable;

/**
 * The checks that both servers share.
 *
 * @param tls null if clients connect in the clear
 */
public record AccessControl(
        PreAuthLimiter preAuthLimiter, @Nullable ServerTls tls, Tokens tokens, SiteCheck sites, AuditLog audit) {}
