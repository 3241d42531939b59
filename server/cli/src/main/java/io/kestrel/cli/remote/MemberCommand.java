package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Table;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.TreeStatus;
import io.kestrel.model.Vouch;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "member",
        description = "List and change the voters, while the cluster runs.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = AdoptCommand.class,
        footer = """

        Examples:
          kestrel member list
          kestrel member add n4 10.0.0.4:50053
          kestrel member replace n2 n4 10.0.0.4:50053
          kestrel member transfer-leader n3""")
public final class MemberCommand {
    private static final String START_FIRST =
            "Start the new node first, on an empty folder or as a --spare, with the same --cluster as the others.";

    @Command(
            name = "list",
            sortOptions = false,
            description = "Show the voters, the spares, and each read replica's parent, depth and lag in events.")
    void list(@Mixin ConnectOptions connection, @Mixin Output output) {
        ClusterProbe probe = ClusterProbe.ofOneCluster(connection);
        output.result(() -> describe(probe), () -> toJson(probe));
    }

    @Command(
            name = "add",
            sortOptions = false,
            description = {
                "Add a fourth or fifth voter. It counts only once it has caught up.",
                START_FIRST + " A cluster of one or two grows only by a restore into a new cluster."
            })
    void add(
            @Parameters(paramLabel = "ID") String id,
            @Parameters(paramLabel = "PEER", description = "Its peer address, as HOST:PORT.") Address peer,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        new AdminCall(connection, output)
                .keepAsking(id + " is catching up", admin -> admin.addVoter(id, peer.toString()));
        done(output, id + " has caught up and votes.");
    }

    @Command(
            name = "remove",
            sortOptions = false,
            description = "Remove a voter, running or not, if at least three remain.")
    void remove(@Parameters(paramLabel = "ID") String id, @Mixin ConnectOptions connection, @Mixin Output output) {
        new AdminCall(connection, output).keepAsking("removing " + id, admin -> admin.removeVoter(id));
        done(output, id + " is no longer a member, and can be stopped.");
    }

    @Command(
            name = "replace",
            sortOptions = false,
            description = {
                "Swap a voter for a new one in one change, once that has caught up.",
                START_FIRST
                        + " If the command is cut short, repeat it. A node that keeps its id and address needs no command: start it on an empty folder."
            })
    void replace(
            @Parameters(paramLabel = "OLD") String oldId,
            @Parameters(paramLabel = "NEW") String newId,
            @Parameters(paramLabel = "PEER", description = "The new node's peer address, as HOST:PORT.") Address peer,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        new AdminCall(connection, output)
                .keepAsking(newId + " is catching up", admin -> admin.replaceVoter(oldId, newId, peer.toString()));
        done(output, newId + " has replaced " + oldId + ", which can be stopped.");
    }

    @Command(
            name = "declare-emptied",
            sortOptions = false,
            description = {
                "Give your word that a former voter's disk has been emptied or destroyed.",
                "Among five voters such a disk counts as an old one, so the leader swaps in no spare until then. "
                        + "Declaring a disk that may run again can lose acknowledged events."
            })
    void declareEmptied(
            @Parameters(paramLabel = "ID") String id, @Mixin ConnectOptions connection, @Mixin Output output) {
        new AdminCall(connection, output).keepAsking("noting that", admin -> admin.declareEmptied(id));
        done(output, "The disk of " + id + " no longer counts as an old one.");
    }

    @Command(name = "transfer-leader", sortOptions = false, description = "Hand leadership to another voter.")
    void transferLeader(
            @Parameters(paramLabel = "ID", arity = "0..1", description = "Default: the one that is furthest along.")
                    @Nullable
                    String id,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        new AdminCall(connection, output).keepAsking("handing over", admin -> admin.transferLeadership(id));
        done(output, id == null ? "Leadership has been handed over." : id + " leads.");
    }

    @Command(
            name = "vouch",
            sortOptions = false,
            description = {
                "Give your word that a restarted node's disk is current.",
                "After a reboot a node cannot tell whether its disk is an old copy, so it waits for the others. When a machine is gone for good, this ends the wait, in a new history that clients follow by themselves. "
                        + "Vouching for a disk that was restored or rolled back can lose acknowledged events."
            })
    void vouch(
            @Parameters(paramLabel = "ID", arity = "0..1", description = "Default: the one node given with --connect.")
                    @Nullable
                    String named,
            @Option(names = "--all", description = "Every voter that is running.") boolean all,
            // Gets a cluster going whose missing voters will never return; nothing was timed. Off because it can give
            // up acknowledged events, and stops every client. Turn it on only when neither those disks nor a better
            // backup can be had. See journal/histories.md.
            @Option(
                            names = "--accept-loss",
                            description =
                                    "Give up whatever the running voters lack. Clients must be restarted. A last resort.")
                    boolean acceptLoss,
            // Lets readers within the fork point carry on, so views need no rebuild. Off because the voters that are
            // away may still serve the old history. Turn it on when they never will. See
            // journal/vouch-begins-a-history.md.
            @Option(
                            names = "--parent-dead",
                            description =
                                    "With --accept-loss: the voters that are away will never serve again, so readers may carry on.")
                    boolean parentDead,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        if (all && named != null) throw CommandFailure.invalid("--all takes no ID.");
        if (parentDead && !acceptLoss)
            throw CommandFailure.invalid(
                    "--parent-dead goes only with --accept-loss. After a plain vouch, readers carry on in any case.");
        Vouch vouch = Vouch.of(acceptLoss, parentDead, all);
        ClusterProbe probe = ClusterProbe.ofOneCluster(connection);
        String id =
                all ? anyVoterWithAHistory(probe) : named != null ? named : theOneNodeAt(connection.addresses(), probe);
        new AdminCall(connection, output).ask(probe, id, "asking the voters", admin -> admin.vouch(vouch));
        done(
                output,
                new VouchWatch(
                                connection,
                                probe.addressOf(id).orElseThrow(),
                                probe.statusOf(id).orElseThrow(),
                                vouch)
                        .await());
    }

    /** It passes the word on to the others, also to those that cannot be reached from here. */
    private static String anyVoterWithAHistory(ClusterProbe probe) {
        return probe.statuses().stream()
                .filter(status -> status.role() != NodeStatus.Role.REPLICA && status.history() != null)
                .max(Comparator.comparingLong(NodeStatus::term).thenComparing(NodeStatus::head))
                .map(NodeStatus::node)
                .orElseThrow(() -> CommandFailure.invalid(
                        "No voter that answers has a history, so there is nothing to vouch for."));
    }

    private static String theOneNodeAt(List<String> addresses, ClusterProbe probe) {
        if (addresses.size() != 1)
            throw CommandFailure.invalid(
                    "Say which node you vouch for, as in 'kestrel member vouch n2', or use --all.");
        // A probe learns of other nodes only from this one, so it has answered.
        return probe.answers()
                .getOrDefault(addresses.getFirst(), Optional.empty())
                .orElseThrow()
                .node();
    }

    private static void done(Output output, String text) {
        output.result(
                () -> text,
                () -> JsonNodeFactory.instance.objectNode().put("done", true).put("message", text));
    }

    private static String describe(ClusterProbe probe) {
        var table = new Table("NODE", "STATE", "PEER", "GRPC", "HTTP");
        for (Member member : probe.voters()) {
            table.add(
                    member.id(),
                    state(probe, member),
                    member.peerAddress(),
                    member.grpcAddress(),
                    member.httpAddress());
        }
        String voters = table + SpareTable.of(probe).describe();
        if (probe.replicas().isEmpty()) return voters;
        var replicas = new Table("REPLICA", "STATE", "GRPC", "PARENT", "DEPTH", "LAG");
        for (NodeStatus status : probe.replicas()) {
            TreeStatus place = TreeStatus.of(status);
            replicas.add(
                    status.node(),
                    status.ready() ? "ready" : "not ready",
                    probe.addressOf(status.node()).orElse("?"),
                    Objects.requireNonNullElse(place.parent(), "-"),
                    place.depth(),
                    probe.lagOf(status));
        }
        return voters + "\n\n" + replicas;
    }

    private static JsonNode toJson(ClusterProbe probe) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        ArrayNode members = json.putArray("members");
        for (Member member : probe.voters()) {
            members.addObject()
                    .put("id", member.id())
                    .put("voter", member.voter())
                    .put("state", state(probe, member))
                    .put("peer", member.peerAddress())
                    .put("grpc", member.grpcAddress())
                    .put("http", member.httpAddress());
        }
        json.set("spares", new ObjectMapper().valueToTree(SpareTable.of(probe).spares()));
        ArrayNode replicas = json.putArray("replicas");
        for (NodeStatus status : probe.replicas()) {
            TreeStatus place = TreeStatus.of(status);
            replicas.addObject()
                    .put("id", status.node())
                    .put("ready", status.ready())
                    .put("grpc", probe.addressOf(status.node()).orElse(null))
                    .put("parent", place.parent())
                    .put("depth", place.depth())
                    .put("lagEvents", probe.lagOf(status));
        }
        return json;
    }

    private static String state(ClusterProbe probe, Member member) {
        return probe.statusOf(member.id())
                .map(status -> status.ready() ? status.role().name().toLowerCase(Locale.ROOT) : "not ready")
                .orElse("unreachable");
    }
}
