package io.kestrel.cli.credentials;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Edits the file that nodes are given with {@code --tokens}. Comments and other lines stay as they are. */
public record TokensFile(Path path) {
    public List<Token> list() {
        return lines().stream().flatMap(line -> Token.parse(line).stream()).toList();
    }

    public boolean has(String name) {
        return list().stream().anyMatch(token -> token.name().equals(name));
    }

    /** Returns the secret, which is stored nowhere. */
    public String add(String name, Grant grant) {
        String secret = Token.newSecret();
        List<String> lines = new ArrayList<>(Files.exists(path) ? lines() : List.of());
        lines.add(Token.of(name, grant, secret).toLine());
        write(lines);
        return secret;
    }

    public void revoke(String name) {
        write(lines().stream()
                .filter(line -> Token.parse(line)
                        .filter(token -> token.name().equals(name))
                        .isEmpty())
                .toList());
    }

    private List<String> lines() {
        try {
            return Files.readAllLines(path);
        } catch (IOException e) {
            throw new ClusterException("Cannot read the tokens in " + path + ": " + e, e);
        }
    }

    private void write(List<String> lines) {
        try {
            // A node may be watching the file through another link.
            PrivateFiles.write(
                    Files.exists(path) ? path.toRealPath() : path,
                    lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
        } catch (IOException e) {
            throw new ClusterException("Cannot write the tokens in " + path + ": " + e, e);
        }
    }
}
