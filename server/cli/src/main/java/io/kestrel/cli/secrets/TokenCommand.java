package io.kestrel.cli.secrets;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.credentials.TokensFile;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Token;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        synopsisSubcommandLabel = "COMMAND",
        description = {
            "Add, revoke and list the tokens in a file.",
            "Each node follows its own copy of the file, within a second and without a restart."
        },
        footer = """

        Examples:
          kestrel token add box-office append > box-office.token
          kestrel token revoke box-office --tokens /etc/kestrel/tokens""")
public final class TokenCommand {
    static final class Place {
        @Option(names = "--tokens", paramLabel = "FILE", description = "Default: ${DEFAULT-VALUE}.")
        Path path = Path.of("secrets", "tokens");
    }

    @Command(description = "Make a token, and print its secret. Only its hash is kept.")
    void add(
            @Parameters(paramLabel = "NAME", description = "Who it is for.") String name,
            @Parameters(
                            paramLabel = "GRANT",
                            description = "metrics, read, append or admin. Each includes those before it.")
                    Grant grant,
            @Mixin Place place,
            @Mixin Output output) {
        var file = new TokensFile(place.path);
        if (!name.matches(Token.NAME_PATTERN))
            throw CommandFailure.invalid(
                    "A token's name is up to 63 letters, digits, dots, dashes, underscores and @.");
        String secret = file.add(name, grant)
                .orElseThrow(() ->
                        CommandFailure.invalid("There is a token named " + name + " already. Choose another name."));
        output.result(() -> secret, () -> toJson(name, grant).put("secret", secret));
        if (output.isClosed()) {
            file.revoke(name);
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "The secret could not be printed, so the token was not kept. Check where the output goes, and add it again.");
        }
        output.note("Copy " + place.path + " to every node before the token is used.");
    }

    @Command(description = "Remove a token. Streams that are open with it end too.")
    void revoke(@Parameters(paramLabel = "NAME") String name, @Mixin Place place, @Mixin Output output) {
        var file = new TokensFile(place.path);
        // The name is not repeated, since someone may have given the secret instead.
        if (!file.revoke(name)) throw CommandFailure.invalid("No token has that name. See 'kestrel token list'.");
        output.result(
                () -> "Revoked. Copy " + place.path + " to every node.",
                () -> JsonNodeFactory.instance.objectNode().put("revoked", name));
    }

    @Command(description = "Show each token's name and grant.")
    void list(@Mixin Place place, @Mixin Output output) {
        for (Token token : new TokensFile(place.path).list()) {
            output.result(() -> token.name() + " " + token.grant(), () -> toJson(token.name(), token.grant()));
        }
    }

    private static ObjectNode toJson(String name, Grant grant) {
        return JsonNodeFactory.instance.objectNode().put("name", name).put("grant", grant.toString());
    }
}
