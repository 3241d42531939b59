package io.kestrel.lab.torture.load;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.lab.check.Answer;
import io.kestrel.lab.check.Call;
import io.kestrel.lab.umadb.DCBGrpc;
import io.kestrel.lab.umadb.UmaWire;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** One node through a stock gRPC client: the store's unary calls, and UmaDB's. */
final class UnaryDoor implements RuleDoor {
    /** The node's own errors in UmaDB's protocol have this, and those of the transport do not. */
    private static final Metadata.Key<byte[]> DETAILS =
            Metadata.Key.of("grpc-status-details-bin", Metadata.BINARY_BYTE_MARSHALLER);

    private final String node;
    private final ManagedChannel channel;

    UnaryDoor(Target target, Keyring keys) {
        node = target.id();
        channel = keys.channel(target.grpc());
    }

    @Override
    public String node() {
        return node;
    }

    @Override
    public Call.Route route() {
        return Call.Route.DIRECT;
    }

    @Override
    public Position change(RuleChange change, Duration timeout) {
        return Position.of(ask(() -> AdminGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(timeout)
                        .changeRule(RuleWire.toWire(change)))
                .getPosition());
    }

    @Override
    public List<Rule> rules(Duration timeout) {
        List<Rule> rules = new ArrayList<>();
        Wire.RuleList page;
        do {
            var request = Wire.ListRulesRequest.newBuilder()
                    .setAfter(rules.isEmpty() ? "" : rules.getLast().name())
                    .build();
            page = ask(() -> StoreGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(timeout)
                    .listRules(request));
            page.getRulesList().forEach(rule -> rules.add(RuleWire.fromWire(rule)));
        } while (page.getTruncated());
        return rules;
    }

    KeylessDoor keyless() {
        return new KeylessDoor(node, Call.Route.DIRECT, events -> {
            try {
                return Facts.answer(FromWire.appendResult(StoreGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(KeylessDoor.TIMEOUT)
                        .append(ToWire.append(Append.of(events).withKey("")))));
            } catch (StatusRuntimeException e) {
                channel.resetConnectBackoff();
                return new Answer.Unknown(e.toString());
            }
        });
    }

    /** For events with no id and no metadata. */
    KeylessDoor asUmaDb() {
        return new KeylessDoor(node, Call.Route.UMADB, events -> {
            var write = UmaWire.Write.newBuilder();
            for (Event event : events) {
                write.addFactsBuilder()
                        .setType(event.type())
                        .addAllTags(event.tags())
                        .setData(ByteString.copyFrom(event.data().sharedArray()));
            }
            try {
                long last = DCBGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(KeylessDoor.TIMEOUT.plusSeconds(1))
                        .append(write.build())
                        .getPosition();
                return new Answer.Committed(last - events.size() + 1, last, false);
            } catch (StatusRuntimeException e) {
                channel.resetConnectBackoff();
                return toAnswer(e);
            }
        });
    }

    void close() {
        channel.shutdownNow();
    }

    private static Answer toAnswer(StatusRuntimeException error) {
        Metadata trailers = error.getTrailers();
        if (trailers == null || !trailers.containsKey(DETAILS)) return new Answer.Unknown(error.toString());
        return switch (error.getStatus().getCode()) {
            case UNAVAILABLE -> new Answer.Refused(error.toString());
            case UNKNOWN -> new Answer.Unknown(error.toString());
            // It has no condition, so the checker finds this false.
            case FAILED_PRECONDITION -> new Answer.BrokenGuard(0, 0, null);
            default -> new Answer.RuleError(error.toString());
        };
    }

    private <T> T ask(Supplier<T> question) {
        try {
            return question.get();
        } catch (StatusRuntimeException e) {
            channel.resetConnectBackoff();
            if (e.getStatus().getCode() == Status.Code.INVALID_ARGUMENT)
                throw InvalidRequestException.malformed("request", e.toString());
            throw new UnavailableException(e.toString(), Duration.ZERO);
        }
    }
}
