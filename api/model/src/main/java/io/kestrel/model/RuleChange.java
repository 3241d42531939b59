package io.kestrel.model;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sets the rule of this name, in place of any earlier one, or removes it.
 *
 * @param rule null to remove
 * @param key makes the change safe to send again: a delayed copy cannot undo a later change. It counts only together with
 *     the change, so the same key on another change does not stop that one.
 * @param force sets the rule although it would decline pending follow-ups. Otherwise that is invalid.
 */
public record RuleChange(String name, @Nullable Rule rule, String key, boolean force) {
    /** No client's key begins so, or a writer could close an admin's key, and the change would pass for made. */
    static final String LOG_KEY_PREFIX = "\0rule:";

    /** Part of the refusal of an attempt that changed nothing, and whose work the next attempt continues. */
    public static final String STILL_CHECKING = "the pending follow-ups are still being checked against the rule";

    public RuleChange {
        Objects.requireNonNull(key, "key");
        if (rule != null && !rule.name().equals(name)) throw new IllegalArgumentException("the rule has another name");
    }

    public RuleChange(String name, @Nullable Rule rule, String key) {
        this(name, rule, key, false);
    }

    public RuleChange forced() {
        return new RuleChange(name, rule, key, true);
    }

    public static RuleChange set(Rule rule) {
        return new RuleChange(rule.name(), rule, Keys.next());
    }

    public static RuleChange remove(String name) {
        return new RuleChange(name, null, Keys.next());
    }

    /** The key that the log closes as it records this change. Every release must derive the same one. */
    public String logKey() {
        List<Object> fields = new ArrayList<>(List.of(key, name));
        if (rule != null) {
            // No tag is empty, so no rule that counts has these fields.
            if (rule.sum()) fields.add("");
            fields.addAll(List.of(
                    rule.tag(), rule.isPrefix(), rule.atMost(), rule.taken().size()));
            fields.addAll(rule.taken());
            fields.addAll(rule.returned());
        }
        var text = new StringBuilder();
        for (Object field : fields)
            text.append(field.toString().length()).append(':').append(field);
        try {
            byte[] digest =
                    MessageDigest.getInstance("SHA-256").digest(text.toString().getBytes(StandardCharsets.UTF_8));
            return LOG_KEY_PREFIX + HexFormat.of().formatHex(digest);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
