package io.kestrel.cli.remote;

import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.client.Credentials;
import io.kestrel.protocol.text.TextFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a command shows to a locked cluster. There is no option for the token itself, which 'ps' would reveal. */
public final class ClientSecurity {
    // This is for nodes that have --tls, and gains encryption and proof of who answers; that gain has no figure. Off
    // because nodes have no TLS by default. With tokens it took 13% more processor time: see "The cost of TLS" in
    // journal/earlier-runs.md. The design is in journal/security.md.
    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:KESTREL_CA}",
            description = "Use TLS, and trust this certificate authority. Default: $KESTREL_CA.")
    @Nullable
    Path authority;

    // This is for nodes that have --tokens, which serve nobody without one. Off because nodes have none by default. Its
    // cost was measured only together with that of TLS. See journal/security.md.
    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:KESTREL_TOKEN_FILE}",
            description = "Holds the token to show. Default: $KESTREL_TOKEN_FILE, else the token in $KESTREL_TOKEN.")
    @Nullable
    Path tokenFile;

    /** The file may be a pipe, which can be read only once. */
    private @Nullable String tokenInFile;

    public Credentials credentials(List<String> addresses) {
        return credentials(addresses, null, null);
    }

    /** The usual files count only where no option or variable says otherwise. */
    Credentials credentials(List<String> addresses, @Nullable Path usualAuthority, @Nullable Path usualTokenFile) {
        Path trusted = authority != null ? authority : usualAuthority;
        Credentials transport = trusted == null ? Credentials.none() : trusting(trusted);
        String token = token(usualTokenFile);
        if (token == null) return transport;
        if (trusted != null) return Credentials.withToken(transport, () -> token);
        // A node without TLS asks for no token, so one that is set for another cluster does not keep us from a local
        // one.
        if (addresses.stream().map(Address::parse).allMatch(Address::isLoopback)) return transport;
        throw CommandFailure.invalid(
                "The token would cross the network in the clear. Give the cluster's ca.pem with --ca.");
    }

    private Credentials trusting(Path trusted) {
        try {
            if (read(trusted, "--ca").contains("BEGIN CERTIFICATE")) return Credentials.tls(trusted);
        } catch (IllegalArgumentException damaged) {
            // It gets the same advice as a file with no certificate at all.
        }
        throw CommandFailure.invalid(trusted + " holds no certificate. Give --ca the cluster's ca.pem.");
    }

    private @Nullable String token(@Nullable Path usualFile) {
        if (tokenFile != null) {
            if (tokenInFile == null) tokenInFile = read(tokenFile, "--token-file");
            return tokenInFile;
        }
        String fromEnvironment = System.getenv("KESTREL_TOKEN");
        return fromEnvironment != null || usualFile == null ? fromEnvironment : read(usualFile, "--token-file");
    }

    /** The name is not repeated, since someone may have given the secret instead. */
    private static String read(Path file, String option) {
        try {
            return TextFiles.read(file);
        } catch (CharacterCodingException _) {
            throw CommandFailure.invalid("The file for " + option + " " + TextFiles.NOT_UTF_8 + ".");
        } catch (IOException e) {
            throw CommandFailure.invalid(
                    "Cannot read the file for " + option + " (" + e.getClass().getSimpleName() + ").");
        }
    }
}
