package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.Member;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a parent tells its children about the cluster.
 *
 * @param path the ids from a voter down to the sender. A child that finds itself here is part of a cycle.
 */
record ClusterView(
        UUID history,
        long term,
        @Nullable Member leader,
        List<Member> voters,
        List<String> path,
        SubtreeSummary fleet) {
    /** The cluster view that the child {@code id} passes on. */
    ClusterView below(String id, SubtreeSummary own) {
        // A vacancy nearby is fought over by fewer nodes, and news of it is fresher.
        boolean nearer = own.vacancy() instanceof Vacancy near
                && (fleet.vacancy() == null || near.depth() <= fleet.vacancy().depth());
        List<String> longer = Stream.concat(path.stream(), Stream.of(id)).toList();
        return new ClusterView(
                history, term, leader, voters, longer, nearer ? fleet.withVacancy(own.vacancy()) : fleet);
    }

    boolean isLeader(String peerAddress) {
        return leader != null && leader.peerAddress().equals(peerAddress);
    }

    /** Whether this view shows the node to be in that zone. */
    boolean isIn(String zone, String peerAddress) {
        return (fleet.vacancyByZone().get(zone) instanceof Vacancy vacancy
                        && vacancy.address().equals(peerAddress))
                || Stream.concat(voters.stream(), fleet.sample().stream())
                        .anyMatch(member ->
                                member.isIn(zone) && member.peerAddress().equals(peerAddress));
    }

    void writeTo(Encoder out) {
        TreeCodec.optional(out.uuid(history).number(term), leader, TreeCodec::member);
        TreeCodec.list(out, voters, TreeCodec::member);
        fleet.writeTo(out.texts(path));
    }

    static ClusterView readFrom(Decoder in) {
        return new ClusterView(
                in.uuid(),
                in.number(),
                in.flag() ? in.member() : null,
                TreeCodec.list(in, Decoder::member),
                in.texts(),
                SubtreeSummary.readFrom(in));
    }

    void writeZonesTo(Encoder out) {
        if (leader != null) out.text(leader.zone());
        voters.forEach(voter -> out.text(voter.zone()));
        fleet.writeZonesTo(out);
    }

    ClusterView withZonesFrom(Decoder in) {
        return new ClusterView(
                history,
                term,
                leader == null ? null : leader.withZone(in.text()),
                TreeCodec.withZones(voters, in),
                path,
                fleet.withZonesFrom(in));
    }
}
