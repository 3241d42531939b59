package io.kestrel.cli.secrets;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Table;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certs",
        sortOptions = false,
        description = {
            "Make the certificates and first tokens of a cluster.",
            "Run again on the same folder, it keeps the authority and the tokens, and adds or renews the nodes that are named."
        },
        footer = """

        Example:
          kestrel certs --cluster tickets n1=10.0.0.1 n2=10.0.0.2 n3=10.0.0.3,db3.example""")
@SuppressWarnings("NullAway.Init")
public final class CertsCommand implements Runnable {
    @Option(names = "--cluster", required = true, paramLabel = "NAME", description = "As given to 'kestrel node'.")
    String cluster;

    @Option(names = "--out", paramLabel = "DIR", description = "Default: ${DEFAULT-VALUE}.")
    Path out = Path.of("secrets");

    @Option(
            names = "--days",
            paramLabel = "N",
            description = "How long the nodes' certificates last. Default: ${DEFAULT-VALUE}.")
    int days = (int) Secrets.USUAL_LIFE.toDays();

    @Parameters(
            arity = "1..*",
            paramLabel = "ID=HOST[,HOST]",
            description = "Each node, and every name or address by which clients reach it.")
    Map<String, String> nodes;

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        require(cluster, Member::isName, "a cluster's name");
        if (days < 1) throw CommandFailure.invalid("--days must be 1 or more.");
        nodes.forEach((id, hosts) -> {
            require(id, Member::isName, "a node's id");
            for (String host : hosts.split(",", -1))
                require(host, Secrets::isHost, "a host name or address, without a port");
        });

        Secrets secrets = Secrets.openOrCreate(out);
        nodes.forEach((id, hosts) -> secrets.issue(cluster, id, List.of(hosts.split(",")), Duration.ofDays(days)));
        output.result(
                () -> describe(secrets),
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put("dir", out.toString())
                        .put("authority", secrets.authority().toString())
                        .put("tokens", secrets.tokens().path().toString()));
    }

    private String describe(Secrets secrets) {
        var table = new Table("FILE", "GIVE IT TO");
        for (String id : nodes.keySet()) table.add(secrets.folderOf(id), id + " alone, as --tls");
        table.add(secrets.tokens().path(), "every node, as --tokens");
        table.add(secrets.authority(), "every client, as --ca");
        for (Grant grant : Grant.values())
            table.add(
                    secrets.secretFile(grant),
                    grant == Grant.METRICS ? "Prometheus" : "clients with the right to " + grant + ", as --token-file");
        table.add(out.resolve("ca.key"), "nobody: whoever has it can join the cluster");
        return table.toString();
    }

    private static void require(String text, Predicate<String> rule, String what) {
        if (!rule.test(text)) throw CommandFailure.invalid("'" + text + "' is not " + what + ".");
    }
}
