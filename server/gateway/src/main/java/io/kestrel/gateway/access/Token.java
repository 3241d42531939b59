package io.kestrel.gateway.access;

import io.kestrel.model.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One line of a tokens file. A secret is 256 random bits, so a fast hash protects it as well as a slow one would.
 *
 * @param sha256 of the secret, in hex
 */
public record Token(String name, Grant grant, String sha256, Scope scope) {
    public static final String NAME_PATTERN = StoredEvent.WRITER.pattern();

    /** The file is read a byte to a character, so that a stray byte spoils only its line. */
    private static final String BYTE_ORDER_MARK = "\u00EF\u00BB\u00BF";

    private static final Pattern LINE = Pattern.compile(
            "(" + NAME_PATTERN + ")\\s+(metrics|read|append|rules|admin)\\s+sha256:([0-9a-f]{64})((?s:\\s.*)?)");

    /** @throws IllegalArgumentException if the scope would mean nothing with that grant */
    public Token {
        if (grant == Grant.ADMIN && scope.limitsTypes())
            throw new IllegalArgumentException(
                    "an admin can copy the whole log, so it cannot be limited to types; grant rules or less");
        if (grant.compareTo(Grant.APPEND) < 0 && !scope.appends().isAll())
            throw new IllegalArgumentException(
                    "the grant " + grant + " appends nothing; grant append, or leave out the types to append");
        if (grant == Grant.METRICS && !scope.reads().isAll())
            throw new IllegalArgumentException(
                    "the grant metrics reads nothing; grant read, or leave out the types to read");
    }

    /** The prefix lets a scanner find a secret that has been committed by mistake. */
    public static String newSecret() {
        byte[] random = new byte[32];
        new SecureRandom().nextBytes(random);
        return "kst_" + Base64.getUrlEncoder().withoutPadding().encodeToString(random);
    }

    public static Token of(String name, Grant grant, String secret) {
        return new Token(name, grant, HexFormat.of().formatHex(hash(secret)), Scope.UNLIMITED);
    }

    public Token within(Scope limits) {
        return new Token(name, grant, sha256, limits);
    }

    /** For two lines with one secret. It allows only what both do. */
    Token intersection(Token other) {
        Token lesser = grant.compareTo(other.grant) <= 0 ? this : other;
        Scope both = scope.intersection(other.scope);
        return lesser.within(new Scope(
                lesser.grant.compareTo(Grant.APPEND) < 0 ? TypeSet.ALL : both.appends(),
                lesser.grant == Grant.METRICS ? TypeSet.ALL : both.reads(),
                both.rate(),
                both.ownKeys()));
    }

    public static Optional<Token> parse(String line) {
        Matcher parts = LINE.matcher(stripped(line));
        if (!parts.matches()) return Optional.empty();
        Grant grant = Grant.valueOf(parts.group(2).toUpperCase(Locale.ROOT));
        String limits = new String(parts.group(4).getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
        try {
            return Optional.of(new Token(parts.group(1), grant, parts.group(3), Scope.parse(limits)));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Any line may begin with a byte order mark, since files are joined. */
    static String stripped(String line) {
        return (line.startsWith(BYTE_ORDER_MARK) ? line.substring(BYTE_ORDER_MARK.length()) : line).strip();
    }

    /** A node that knows no scopes cannot parse a line that has one, and so grants it nothing. */
    public String toLine() {
        return name + " " + grant + " sha256:" + sha256 + scope.toWords();
    }

    static byte[] hash(String secret) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
