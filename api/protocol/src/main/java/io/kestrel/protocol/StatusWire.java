package io.kestrel.protocol;

import com.google.protobuf.ListValue;
import com.google.protobuf.NullValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Verification;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Maps a node's status to its message and back. Whole numbers in its details come back as longs. */
public final class StatusWire {
    private StatusWire() {}

    public static AdminWire.NodeStatus toWire(NodeStatus status) {
        var wire = AdminWire.NodeStatus.newBuilder()
                .setNode(status.node())
                .setRole(AdminWire.NodeStatus.Role.valueOf(status.role().name()))
                .setReady(status.ready())
                .setLeader(Objects.requireNonNullElse(status.leader(), ""))
                .setHead(status.head().value())
                .setTerm(status.term())
                .setHistory(ToWire.uuid(status.history()))
                .setWaitingFor(Objects.requireNonNullElse(status.waitingFor(), ""))
                .setDetails(struct(status.details()));
        for (Member member : status.members()) {
            wire.addMembersBuilder()
                    .setId(member.id())
                    .setPeerAddress(member.peerAddress())
                    .setGrpcAddress(member.grpcAddress())
                    .setHttpAddress(member.httpAddress())
                    .setVoter(member.voter())
                    .setZone(member.zone());
        }
        status.ancestors().forEach(ancestor -> wire.addAncestors(toWire(ancestor)));
        return wire.build();
    }

    private static AdminWire.Ancestor toWire(Ancestor ancestor) {
        return AdminWire.Ancestor.newBuilder()
                .setHistory(ancestor.history().toString())
                .setCause(AdminWire.Ancestor.Cause.valueOf(ancestor.cause().name()))
                .setFork(AdminWire.Ancestor.ForkPoint.newBuilder()
                        .setEntry(ancestor.fork().entry())
                        .setPosition(ancestor.fork().position().value())
                        .setHash(ancestor.fork().hash()))
                .setSharedThrough(ancestor.sharedThrough().value())
                .setFollowers(AdminWire.Ancestor.Followers.valueOf(
                        ancestor.followers().name()))
                .setSameCluster(ancestor.sameCluster())
                .setForgotten(ancestor.forgotten())
                .addAllTerms(ancestor.terms().stream()
                        .map(end -> AdminWire.Ancestor.TermEnd.newBuilder()
                                .setTerm(end.term())
                                .setPosition(end.position().value())
                                .build())
                        .toList())
                .build();
    }

    /** What only a later release knows counts as a restore that nobody may follow. */
    private static Ancestor fromWire(AdminWire.Ancestor wire) {
        return new Ancestor(
                UUID.fromString(wire.getHistory()),
                switch (wire.getCause()) {
                    case VOUCH -> Ancestor.Cause.VOUCH;
                    case ACCEPTED_LOSS -> Ancestor.Cause.ACCEPTED_LOSS;
                    case RESTORE, UNRECOGNIZED -> Ancestor.Cause.RESTORE;
                },
                new Ancestor.ForkPoint(
                        wire.getFork().getEntry(),
                        Position.of(wire.getFork().getPosition()),
                        wire.getFork().getHash()),
                Position.of(wire.getSharedThrough()),
                switch (wire.getFollowers()) {
                    case EVERYONE -> Ancestor.Followers.EVERYONE;
                    case READERS -> Ancestor.Followers.READERS;
                    case NOBODY, UNRECOGNIZED -> Ancestor.Followers.NOBODY;
                },
                wire.getSameCluster(),
                wire.getTermsList().stream()
                        .map(end -> new Ancestor.TermEnd(end.getTerm(), Position.of(end.getPosition())))
                        .toList(),
                wire.getForgotten());
    }

    public static NodeStatus fromWire(AdminWire.NodeStatus wire) {
        return new NodeStatus(
                wire.getNode(),
                NodeStatus.Role.valueOf(wire.getRole().name()),
                wire.getReady(),
                wire.getLeader().isEmpty() ? null : wire.getLeader(),
                Position.of(wire.getHead()),
                wire.getTerm(),
                FromWire.uuid("history", wire.getHistory()),
                wire.getWaitingFor().isEmpty() ? null : wire.getWaitingFor(),
                wire.getMembersList().stream()
                        .map(m -> new Member(
                                m.getId(),
                                m.getPeerAddress(),
                                m.getGrpcAddress(),
                                m.getHttpAddress(),
                                m.getVoter(),
                                m.getZone()))
                        .toList(),
                map(wire.getDetails()),
                wire.getAncestorsList().stream().map(StatusWire::fromWire).toList());
    }

    public static AdminWire.Verification toWire(Verification found) {
        return AdminWire.Verification.newBuilder()
                .setNode(found.node())
                .setHead(found.head().value())
                .setHash(found.hash())
                .setAgreed(found.agreed())
                .setBytesRead(found.bytesRead())
                .addAllRepaired(found.repaired())
                .addAllProblems(found.problems())
                .build();
    }

    public static Verification fromWire(AdminWire.Verification wire) {
        return new Verification(
                wire.getNode(),
                Position.of(wire.getHead()),
                wire.getHash(),
                wire.getAgreed(),
                wire.getBytesRead(),
                wire.getRepairedList(),
                wire.getProblemsList());
    }

    private static Struct struct(Map<?, ?> map) {
        var struct = Struct.newBuilder();
        map.forEach((name, value) -> struct.putFields(String.valueOf(name), value(value)));
        return struct.build();
    }

    private static Value value(@Nullable Object plain) {
        var value = Value.newBuilder();
        if (plain == null) value.setNullValue(NullValue.NULL_VALUE);
        else if (plain instanceof Boolean flag) value.setBoolValue(flag);
        else if (plain instanceof Number number) value.setNumberValue(number.doubleValue());
        else if (plain instanceof Map<?, ?> map) value.setStructValue(struct(map));
        else if (plain instanceof Collection<?> list) {
            value.setListValue(ListValue.newBuilder()
                    .addAllValues(list.stream().map(StatusWire::value).toList()));
        } else value.setStringValue(plain.toString());
        return value.build();
    }

    private static Map<String, Object> map(Struct struct) {
        Map<String, Object> map = new LinkedHashMap<>();
        struct.getFieldsMap().forEach((name, value) -> {
            Object plain = plain(value);
            if (plain != null) map.put(name, plain);
        });
        return map;
    }

    private static @Nullable Object plain(Value value) {
        return switch (value.getKindCase()) {
            case BOOL_VALUE -> value.getBoolValue();
            case NUMBER_VALUE -> number(value.getNumberValue());
            case STRING_VALUE -> value.getStringValue();
            case STRUCT_VALUE -> map(value.getStructValue());
            case LIST_VALUE ->
                value.getListValue().getValuesList().stream()
                        .map(StatusWire::plain)
                        .toList();
            case NULL_VALUE, KIND_NOT_SET -> null;
        };
    }

    private static Number number(double value) {
        long whole = (long) value;
        if ((double) whole == value) return whole;
        return value;
    }
}
