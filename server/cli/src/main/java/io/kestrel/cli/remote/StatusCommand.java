package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Table;
import io.kestrel.model.AddressList;
import io.kestrel.model.Cursors;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        sortOptions = false,
        description = "Show each node's role, how far it is, and what it waits for.",
        footer = """

        Examples:
          kestrel status --connect 10.0.0.1:50051
          kestrel status --json

        Exit codes:
          0 there is a leader, 4 there is none, or the addresses lead to two clusters""")
public final class StatusCommand implements Callable<Integer> {
    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() {
        ClusterProbe probe = ClusterProbe.ofWhoeverAnswers(connection);
        // If the addresses lead to two clusters, every node is shown, but no leader counts.
        Optional<ClusterProbe> own = probe.refusal() == null ? Optional.of(probe) : Optional.empty();
        output.result(() -> describe(probe), () -> toJson(probe, own.flatMap(ClusterProbe::bestInformed)));
        probe.notes().forEach(output::note);
        return own.filter(ClusterProbe::hasLeader).isPresent() ? ExitCode.OK : ExitCode.UNAVAILABLE;
    }

    private static String describe(ClusterProbe probe) {
        var table = new Table("NODE", "GRPC", "ROLE", "READY", "TERM", "HEAD", "RELEASE", "DISK FULL IN");
        probe.answers()
                .forEach((address, answer) -> answer.ifPresentOrElse(
                        status -> table.add(
                                status.node(),
                                address,
                                role(status),
                                status.ready() ? "yes" : "no",
                                status.term(),
                                status.head(),
                                status.details().getOrDefault("release", "?"),
                                diskFullIn(status)),
                        () -> table.add(
                                idAt(probe, address),
                                address,
                                probe.excuses().containsKey(address) ? "refusing" : "unreachable",
                                "no",
                                "-",
                                "-",
                                "-",
                                "-")));
        for (String id : notHeardFrom(probe)) table.add(id, "?", "not heard from", "no", "-", "-", "-", "-");
        return table
                + SpareTable.of(probe).describe()
                + zones(probe)
                + probe.bestInformed().map(StatusCommand::followUps).orElse("")
                + probe.addressList().map(list -> "\n\nConnect with " + list).orElse("")
                + probe.statuses().stream()
                        .filter(status -> status.waitingFor() != null)
                        .map(status -> "\n\n" + status.node() + (status.ready() ? " is waiting: " : " is not ready: ")
                                + status.waitingFor())
                        .collect(Collectors.joining())
                + probe.statuses().stream().flatMap(StatusCommand::warnings).collect(Collectors.joining());
    }

    /** The voters of which no node knows a gRPC address. */
    private static List<String> notHeardFrom(ClusterProbe probe) {
        return probe.voters().stream()
                .filter(member -> member.grpcAddress().isEmpty()
                        && probe.statusOf(member.id()).isEmpty())
                .map(Member::id)
                .toList();
    }

    private static String zones(ClusterProbe probe) {
        Map<String, Set<String>> byZone = new TreeMap<>();
        for (NodeStatus status : probe.statuses()) {
            for (Member member : status.members()) {
                if (member.voter() && !member.zone().isEmpty())
                    byZone.computeIfAbsent(member.zone(), _ -> new TreeSet<>()).add(member.id());
            }
        }
        if (byZone.isEmpty()) return "";
        var table = new Table("ZONE", "VOTERS");
        byZone.forEach((zone, voters) -> table.add(zone, String.join(", ", voters)));
        return "\n\n" + table;
    }

    private static String followUps(NodeStatus status) {
        if (!(status.details().get("followUps") instanceof Map<?, ?> totals)) return "";
        List<String> counts = Stream.of("pending", "committed", "dropped", "declined")
                .map(state -> (totals.get(state) instanceof Number count ? count.longValue() : 0) + " " + state)
                .toList();
        if (counts.stream().allMatch(count -> count.startsWith("0 "))) return "";
        return "\n\nFollow-ups: " + String.join(", ", counts) + "."
                + (totals.get("lastDeclined") instanceof String last ? "\n" + EventFormat.printable(last) + "." : "")
                + (totals.get("unsettled") instanceof Number open && open.longValue() > 0
                        ? "\nNeither retried nor dismissed: %,d. See 'kestrel follow-up declined'."
                                .formatted(open.longValue())
                        : "");
    }

    private static String diskFullIn(NodeStatus status) {
        if (!(status.details().get("diskSpace") instanceof Map<?, ?> space
                && space.get("fullInSeconds") instanceof Number seconds)) return "-";
        Duration time = Duration.ofSeconds(seconds.longValue());
        if (time.toDays() > 365) return "over a year";
        if (time.toDays() >= 2) return time.toDays() + " days";
        return time.toHours() >= 2 ? time.toHours() + " hours" : time.toMinutes() + " min";
    }

    private static Stream<String> warnings(NodeStatus status) {
        return status.details().get("warnings") instanceof List<?> warnings
                ? warnings.stream().map(warning -> "\n\n" + status.node() + " warns: " + warning)
                : Stream.empty();
    }

    private static JsonNode toJson(ClusterProbe probe, Optional<NodeStatus> best) {
        var mapper = new ObjectMapper();
        ObjectNode json = mapper.createObjectNode()
                .put("leader", best.map(NodeStatus::leader).orElse(null))
                .put("head", best.map(status -> status.head().value()).orElse(null))
                .put(
                        "cursor",
                        best.map(status -> Cursors.of(status).cursorOf(status.head()))
                                .orElse(null))
                .put(
                        "history",
                        best.map(NodeStatus::history).map(UUID::toString).orElse(null))
                .put("connect", probe.addressList().map(AddressList::toString).orElse(null));
        ArrayNode nodes = json.putArray("nodes");
        probe.answers().forEach((address, answer) -> {
            ObjectNode node = nodes.addObject()
                    .put("node", answer.map(NodeStatus::node).orElseGet(() -> idAt(probe, address)))
                    .put("grpc", address)
                    .put("reachable", answer.isPresent())
                    .put("ready", answer.filter(NodeStatus::ready).isPresent());
            answer.ifPresent(status -> node.put("role", role(status))
                    .put("leader", status.leader())
                    .put("term", status.term())
                    .put("head", status.head().value())
                    .put("waitingFor", status.waitingFor())
                    .set("details", mapper.valueToTree(status.details())));
        });
        for (String id : notHeardFrom(probe))
            nodes.addObject()
                    .put("node", id)
                    .putNull("grpc")
                    .put("reachable", false)
                    .put("ready", false);
        return json;
    }

    private static String role(NodeStatus status) {
        return status.role().name().toLowerCase(Locale.ROOT);
    }

    private static String idAt(ClusterProbe probe, String address) {
        return probe.voters().stream()
                .filter(member -> member.grpcAddress().equals(address))
                .map(Member::id)
                .findAny()
                .orElse("?");
    }
}
