package io.kestrel.cli.secrets;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.credentials.TokensFile;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Scope;
import io.kestrel.gateway.access.Token;
import io.kestrel.gateway.access.TypeSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
          kestrel token add mailer append --append-types 'Mail*' --read-types SeatPaid --own-keys 'mail-*' --rate 500
          kestrel token revoke box-office --tokens /etc/kestrel/tokens""")
public final class TokenCommand {
    static final class Place {
        private static final Path USUAL = Path.of("secrets", "tokens");

        @Option(names = "--tokens", paramLabel = "FILE", description = "Default: ${DEFAULT-VALUE}.")
        Path path = USUAL;
    }

    static final class ScopeOptions {
        @Option(
                names = "--append-types",
                paramLabel = "TYPES",
                description =
                        "The only types that it may append, with commas between. Mail* is a prefix, and '' is none.")
        @Nullable
        List<String> appends;

        @Option(
                names = "--read-types",
                paramLabel = "TYPES",
                description = "The only types that its reads, conditions, limits and consumers may name.")
        @Nullable
        List<String> reads;

        @Option(
                names = "--rate",
                paramLabel = "N",
                description = "The most requests a second that each node takes from it.")
        int rate = Scope.ANY_RATE;

        @Option(
                names = "--own-keys",
                paramLabel = "KEYS",
                description =
                        "Keys, such as 'order-*', that only the tokens which list them may use up or close. With --append-types, its other keys must be UUIDs.")
        List<String> ownKeys = new ArrayList<>();

        Scope toScope() {
            return new Scope(typesIn(appends), typesIn(reads), rate, typesIn(ownKeys));
        }

        private static TypeSet typesIn(@Nullable List<String> lists) {
            if (lists == null) return TypeSet.ALL;
            return TypeSet.of(lists.stream()
                    .filter(list -> !list.isEmpty())
                    .flatMap(list -> Stream.of(list.split(",", -1)))
                    .map(String::strip)
                    .toList());
        }
    }

    @Command(description = "Make a token, and print its secret. Only its hash is kept.")
    void add(
            @Parameters(paramLabel = "NAME", description = "Who it is for.") String name,
            @Parameters(
                            paramLabel = "GRANT",
                            description = "metrics, read, append, rules or admin. Each includes those before it.")
                    Grant grant,
            @Mixin ScopeOptions limits,
            @Mixin Place place,
            @Mixin Output output) {
        var file = new TokensFile(place.path);
        if (!name.matches(Token.NAME_PATTERN))
            throw CommandFailure.invalid(
                    "A token's name is up to 63 letters, digits, dots, dashes, underscores and @.");
        boolean beginsFile = Files.notExists(place.path);
        if (beginsFile && place.path.equals(Place.USUAL))
            throw CommandFailure.invalid(
                    "There is no " + place.path.toAbsolutePath()
                            + ", so no token was added. Go to the folder in which 'kestrel certs' ran, or name the cluster's file with --tokens.");
        Scope scope;
        String secret;
        try {
            scope = limits.toScope();
            secret = file.add(name, grant, scope)
                    .orElseThrow(() -> CommandFailure.invalid(
                            "There is a token named " + name + " already. Choose another name."));
        } catch (IllegalArgumentException badScope) {
            throw CommandFailure.invalid("No token was added: " + badScope.getMessage() + ".");
        }
        output.result(() -> secret, () -> toJson(name, grant, scope).put("secret", secret));
        if (output.isClosed()) {
            file.revoke(name);
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "The secret could not be printed, so the token was not kept. Check where the output goes, and add it again.");
        }
        if (beginsFile)
            output.note(
                    place.path + " is a new file, with this token alone. A node that is given it accepts no other.");
        else output.note("Copy " + place.path + " to every node before the token is used.");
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

    @Command(description = "Show each token's name, grant and scope.")
    void list(@Mixin Place place, @Mixin Output output) {
        for (Token token : new TokensFile(place.path).list()) {
            output.result(
                    () -> token.name() + " " + token.grant() + token.scope().toWords(),
                    () -> toJson(token.name(), token.grant(), token.scope()));
        }
    }

    private static ObjectNode toJson(String name, Grant grant, Scope scope) {
        ObjectNode json =
                JsonNodeFactory.instance.objectNode().put("name", name).put("grant", grant.toString());
        if (!scope.appends().isAll()) scope.appends().patterns().forEach(json.putArray("appendTypes")::add);
        if (!scope.reads().isAll()) scope.reads().patterns().forEach(json.putArray("readTypes")::add);
        if (scope.rate() != Scope.ANY_RATE) json.put("rate", scope.rate());
        if (!scope.ownKeys().equals(TypeSet.NONE)) scope.ownKeys().patterns().forEach(json.putArray("ownKeys")::add);
        return json;
    }
}
