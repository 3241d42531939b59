package io.kestrel.gateway.access;

import io.kestrel.model.StartupException;
import io.kestrel.protocol.text.TextFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's {@link Tokens} equal to its tokens file. */
public final class TokenWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TokenWatch.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    /** Ten seconds, in which a file may be deleted and written anew, or be given its owner. */
    private static final int MOST_FAILED_LOOKS = 40;

    private final Path file;
    private final Tokens tokens = new Tokens();
    private List<String> applied;
    private @Nullable List<String> lastSeen;
    private long failedLooks;
    private volatile boolean closed;

    /** Bad lines are known by number only, since one may be a secret that was pasted by mistake. */
    private record Parsed(List<Token> tokens, List<Integer> badLines) {
        static Parsed from(List<String> lines) {
            var parsed = new Parsed(new ArrayList<>(), new ArrayList<>());
            for (int i = 0; i < lines.size(); i++) {
                String line = Token.stripped(lines.get(i));
                if (line.isEmpty() || line.startsWith("#")) continue;
                int number = i + 1;
                Token.parse(line).ifPresentOrElse(parsed.tokens::add, () -> parsed.badLines.add(number));
            }
            return parsed;
        }
    }

    /** Reads the file, but does not watch it until {@link #start}. */
    public TokenWatch(Path file) {
        this.file = file;
        try {
            applied = read();
        } catch (IOException e) {
            throw new StartupException(
                    "Cannot read the tokens in %s (%s). Correct --tokens, or make the file with 'kestrel token add'."
                            .formatted(file, e),
                    e);
        }
        lastSeen = applied;
        Parsed parsed = Parsed.from(applied);
        // Such a file is most likely the wrong one, and the node could serve nobody.
        if (parsed.tokens.isEmpty() && !parsed.badLines.isEmpty()) throw new StartupException(complaintAbout(parsed));
        apply(parsed);
    }

    public Tokens tokens() {
        return tokens;
    }

    public TokenWatch start() {
        Thread.ofPlatform().daemon().name("kestrel-tokens").start(() -> {
            while (!closed) {
                LockSupport.parkNanos(INTERVAL.toNanos());
                look();
            }
        });
        return this;
    }

    /** A change counts once it has been seen twice, so that a file caught half written revokes nothing. */
    void look() {
        List<String> before = lastSeen;
        try {
            lastSeen = read();
        } catch (IOException e) {
            lastSeen = null;
            onUnreadable(e);
            return;
        }
        failedLooks = 0;
        if (!lastSeen.equals(before) || (lastSeen.equals(applied) && tokens.areKnown())) return;

        applied = lastSeen;
        Parsed parsed = Parsed.from(applied);
        apply(parsed);
        LOG.info(
                "The tokens have changed, and are now {}.",
                parsed.tokens.stream()
                        .map(token -> token.name() + " (" + token.grant()
                                + token.scope().toWords() + ")")
                        .toList());
    }

    /** What it cannot read may be a revocation. */
    private void onUnreadable(IOException why) {
        if (++failedLooks == 1)
            LOG.warn("Cannot read {} ({}). Its last tokens stay in force for ten seconds.", file, why.toString());
        if (failedLooks != MOST_FAILED_LOOKS) return;
        tokens.forget();
        LOG.error(
                "Cannot read {} ({}). This node refuses every client until it can. Put the file back, or correct its owner and mode.",
                file,
                why.toString());
    }

    @Override
    public void close() {
        closed = true;
    }

    /** A slip of the keyboard must neither keep a revoked token alive, nor keep a node from starting again. */
    private void apply(Parsed parsed) {
        tokens.replace(parsed.tokens);
        if (!parsed.badLines.isEmpty()) LOG.warn("{} They grant nothing.", complaintAbout(parsed));
    }

    private List<String> read() throws IOException {
        return Files.readAllLines(file, StandardCharsets.ISO_8859_1);
    }

    private String complaintAbout(Parsed parsed) {
        if (applied.stream().anyMatch(TextFiles::hasNul))
            return "In %s, the text of lines %s %s.".formatted(file, parsed.badLines, TextFiles.NOT_UTF_8);
        return "In %s, lines %s are not 'NAME metrics|read|append|rules|admin sha256:HASH', with or without a valid scope. Remove them, and use 'kestrel token add'."
                .formatted(file, parsed.badLines);
    }
}
