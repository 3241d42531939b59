package io.kestrel.cli.credentials;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Scope;
import io.kestrel.gateway.access.Token;
import io.kestrel.protocol.text.TextFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Edits the file that nodes are given with {@code --tokens}. Comments and other lines stay as they are. Edits take turns,
 * also across processes, or one could put back a token that another has just revoked.
 */
public record TokensFile(Path path) {
    /** A lock on a file keeps out only other processes. */
    private static final Object THIS_PROCESS = new Object();
    /** As a node reads it. A stray byte in one line must not prevent a revocation. */
    private static final Charset ANY_BYTES = StandardCharsets.ISO_8859_1;

    public List<Token> list() {
        try {
            return linesOf(path).stream()
                    .flatMap(line -> Token.parse(line).stream())
                    .toList();
        } catch (IOException e) {
            throw new ClusterException("Cannot read the tokens in " + path + ": " + e, e);
        }
    }

    /** Returns the secret, which is stored nowhere, or nothing if the name is taken. */
    public Optional<String> add(String name, Grant grant) {
        return add(name, grant, Scope.UNLIMITED);
    }

    /** @throws IllegalArgumentException if the scope does not suit the grant */
    public Optional<String> add(String name, Grant grant, Scope scope) {
        String secret = Token.newSecret();
        String added = Token.of(name, grant, secret).within(scope).toLine();
        boolean isNew = edit(lines -> lines.stream().noneMatch(line -> isOf(name, line)) && lines.add(added));
        return isNew ? Optional.of(secret) : Optional.empty();
    }

    /** Returns whether there was such a token. */
    public boolean revoke(String name) {
        // A mistyped path is reported as such, and leaves no lock file behind.
        list();
        return edit(lines -> lines.removeIf(line -> isOf(name, line)));
    }

    private static List<String> linesOf(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file, ANY_BYTES);
        if (lines.stream().anyMatch(TextFiles::hasNul)
                && lines.stream().allMatch(line -> Token.parse(line).isEmpty()))
            throw new ClusterException(file + " " + TextFiles.NOT_UTF_8 + ".");
        return lines;
    }

    private static boolean isOf(String name, String line) {
        return Token.parse(line).filter(token -> token.name().equals(name)).isPresent();
    }

    /** @param change returns whether it has changed the lines */
    private boolean edit(Predicate<List<String>> change) {
        synchronized (THIS_PROCESS) {
            try {
                // A node may be watching the file through another link.
                Path file = Files.exists(path) ? path.toRealPath() : path;
                try (FileChannel _ = PrivateFiles.lock(file)) {
                    List<String> lines = new ArrayList<>(Files.notExists(file) ? List.of() : linesOf(file));
                    if (!change.test(lines)) return false;
                    PrivateFiles.write(
                            file,
                            lines.stream()
                                    .map(line -> line + "\n")
                                    .collect(Collectors.joining())
                                    .getBytes(ANY_BYTES));
                    return true;
                }
            } catch (IOException e) {
                throw new ClusterException("Cannot write the tokens in " + path + ": " + e, e);
            }
        }
    }
}
