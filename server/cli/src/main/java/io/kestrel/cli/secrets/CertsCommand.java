package io.kestrel.cli.secrets;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Table;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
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
          kestrel certs --cluster tickets --voter n1=10.0.0.1 n2=10.0.0.2 n3=10.0.0.3,db3.example
          kestrel certs --cluster tickets --replica r17=10.0.1.17 r18=10.0.1.18""")
@SuppressWarnings("NullAway.Init")
public final class CertsCommand implements Runnable {
    private static final Path USUAL_FOLDER = Path.of("secrets");

    @Option(names = "--cluster", required = true, paramLabel = "NAME", description = "As given to 'kestrel node'.")
    String cluster;

    @Option(names = "--out", paramLabel = "DIR", description = "Default: ${DEFAULT-VALUE}.")
    Path out = USUAL_FOLDER;

    @Option(
            names = "--days",
            paramLabel = "N",
            description = "How long the nodes' certificates last. Default: ${DEFAULT-VALUE}.")
    int days = (int) Secrets.USUAL_LIFE.toDays();

    @Parameters(
            arity = "0..*",
            paramLabel = "ID=HOST[,HOST]",
            description = {
                "Each node, and every name or address by which clients reach it.",
                "Before --voter and --replica, only nodes that are renewed. They keep their roles."
            })
    Map<String, String> plain = new LinkedHashMap<>();

    @Option(
            names = "--replica",
            arity = "1..*",
            paramLabel = "ID=HOST[,HOST]",
            description = "The nodes after this are read replicas, whose certificates cannot vote.")
    Map<String, String> replicas = new LinkedHashMap<>();

    @Option(
            names = "--voter",
            arity = "1..*",
            paramLabel = "ID=HOST[,HOST]",
            description = "The nodes after this can vote, even if they were read replicas.")
    Map<String, String> voters = new LinkedHashMap<>();

    private final Map<String, String> nodes = new LinkedHashMap<>();

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        require(cluster, Member::isName, "a cluster's name");
        nodes.putAll(plain);
        nodes.putAll(voters);
        nodes.putAll(replicas);
        if (nodes.isEmpty()) throw CommandFailure.invalid("Name at least one node, as ID=HOST.");
        if (nodes.size() < plain.size() + voters.size() + replicas.size())
            throw CommandFailure.invalid("Name each node once: after --replica, after --voter, or before both.");
        if (days < 1) throw CommandFailure.invalid("--days must be 1 or more.");
        nodes.forEach((id, hosts) -> {
            require(id, Member::isName, "a node's id");
            for (String host : hosts.split(",", -1))
                require(host, Secrets::isHost, "a host name or address, without a port");
        });

        boolean isNew = Files.notExists(new Secrets(out).authority());
        if (isNew && out.equals(USUAL_FOLDER) && Files.exists(new Secrets(Path.of(".")).authority()))
            throw CommandFailure.invalid(
                    "This folder has the ca.pem of an authority already, so nothing was made. Give --out the folder with its ca.key, or a new one for another cluster.");
        plain.forEach(this::renewInItsRole);
        Secrets secrets = Secrets.openOrCreate(out);
        if (isNew)
            output.note(
                    "Made a new authority in " + out.toAbsolutePath()
                            + ". No existing cluster accepts its certificates: for one of those, give --out that cluster's folder.");
        nodes.forEach((id, hosts) -> secrets.issue(
                cluster,
                voters.containsKey(id) ? CertificateRole.VOTER : CertificateRole.REPLICA,
                id,
                List.of(hosts.split(",")),
                Duration.ofDays(days)));
        output.result(
                () -> describe(secrets),
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put("dir", out.toString())
                        .put("authority", secrets.authority().toString())
                        .put("tokens", secrets.tokens().path().toString()));
    }

    private void renewInItsRole(String id, String hosts) {
        switch (new Secrets(out).roleOf(id)) {
            case VOTER -> voters.put(id, hosts);
            case REPLICA -> {
                replicas.put(id, hosts);
                output.note(id + " stays a read replica. To let it vote, name it after --voter.");
            }
            case NONE ->
                throw CommandFailure.invalid(
                        "%s has no certificate in %s that names its role, so nothing was made. Name voters after --voter, and read replicas after --replica."
                                .formatted(id, out));
        }
    }

    private String describe(Secrets secrets) {
        var table = new Table("FILE", "GIVE IT TO");
        for (String id : nodes.keySet())
            table.add(
                    secrets.folderOf(id),
                    id + " alone, as --tls; it " + (replicas.containsKey(id) ? "cannot" : "can") + " vote");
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
