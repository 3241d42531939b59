package io.kestrel.gateway.http;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.gateway.call.BalanceCalls;
import io.kestrel.gateway.call.Call;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Limits;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.TagBalance;
import io.kestrel.node.api.BalanceScan;
import io.kestrel.protocol.BalanceWire;
import io.kestrel.protocol.Wire;
import java.util.List;

/** {@code POST /v1/balances}. The answer has any length, and is written a page at a time. */
final class BalancesRoute {
    /** A row of a parsed page is a string and three numbers. */
    private static final int PARSED_ROW_BYTES = 32;

    private record Body(BalanceQuery query, Reach reach) {}

    private BalancesRoute() {}

    static void serve(Request request, Call call, Response response) {
        Body body = request.json(BalancesRoute::read);
        response.paceBy(call);
        BalanceCalls balances = call.balances();
        BalanceScan scan = body.reach()
                .in(call.numbering())
                .satisfy(wanted -> balances.open(body.query(), wanted), BalanceScan::head);
        response.json(out -> out.object(() -> out.name("balances")
                .array(() -> balances.send(scan, "", new Rows(response, out)))
                .position("head", scan.head())));
    }

    private static Body read(JsonIn in) {
        String rule = "";
        String prefix = "";
        List<String> types = List.of();
        Boolean fresh = null;
        Position atLeast = null;
        for (String field : in.fields("rule", "prefix", "types", "consistency", "atLeast")) {
            switch (field) {
                case "rule" -> rule = in.string();
                case "prefix" -> prefix = in.string();
                case "types" -> types = in.list(Limits.RULE_TYPES, JsonIn::string);
                case "consistency" -> fresh = Reach.isFresh(in.string());
                default -> atLeast = in.position();
            }
        }
        return new Body(new BalanceQuery(rule, prefix, types), Reach.of(fresh, atLeast));
    }

    private record Rows(Response response, JsonOut out) implements BalanceCalls.Sink {
        @Override
        public void accept(byte[] message) {
            Wire.BalancePage page = parse(message);
            for (int row = 0; row < page.getTagsCount(); row++) write(BalanceWire.row(page, row, Position::of));
            keepAlive();
        }

        private static Wire.BalancePage parse(byte[] message) {
            try {
                return Wire.BalancePage.parseFrom(message);
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("this node has encoded a page wrongly", e);
            }
        }

        private void write(TagBalance row) {
            out.object(() -> {
                out.field("tag", row.tag()).field("balance", row.balance());
                if (row.newest() instanceof Newest(Position position, String type))
                    out.field("type", type).position("position", position);
            });
        }

        @Override
        public void keepAlive() {
            out.flush();
            response.keepAlive();
        }

        @Override
        public int heldBytesARow() {
            return PARSED_ROW_BYTES;
        }
    }
}
