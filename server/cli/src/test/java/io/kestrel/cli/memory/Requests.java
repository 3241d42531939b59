package io.kestrel.cli.memory;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.kestrel.cli.memory.Load.Kept;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Append;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limits;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.BalanceWire;
import io.kestrel.protocol.PoolWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Each kind of request on each protocol, in each of the {@link Shapes}. */
final class Requests {
    private static final String STORE = "kestrel.v1.Store/";
    private static final String ADMIN = "kestrel.v1.Admin/";
    private static final String UMADB = "umadb.v1.DCB/";
    private static final int LONGEST_URL_BYTES = 250 << 10;
    private static final int UNREAD_COPIES = 3;

    final List<Load> loads = new ArrayList<>();
    final Set<String> grpcMethods = new HashSet<>();

    /** @param everyShape if not, each kind of request comes only in its first shapes */
    Requests(boolean everyShape) {
        long most = everyShape ? Long.MAX_VALUE : 1;
        first(most, Shapes.appends(), (shape, append) -> append(shape, Kept.WAITING, append));
        first(most, Shapes.picks(), (shape, pick) -> nativeAppend(shape, Kept.WAITING, pick));
        first(most, Shapes.groups(), (shape, group) -> group(shape, Kept.WAITING, group));
        first(most, Shapes.reads(), (shape, read) -> read(shape, Kept.WAITING, read));
        first(most, Shapes.queries(), (shape, query) -> stream(shape, Kept.WAITING, query));
        for (String type : Shapes.STORED_TYPES.stream().limit(most).toList()) {
            String shape = "unread events: " + type;
            read(shape, Kept.UNREAD, Read.of(Selection.events(Query.ofTypes(type))));
            stream(shape, Kept.UNREAD, Query.ofTypes(type));
            nativeAppend(shape, Kept.UNREAD, Shapes.missing(type));
        }
        nativeAppend("unread picked tags", Kept.UNREAD, Shapes.widestPick());
        Shapes.pools().stream().limit(most).forEach(this::pool);
        http("DELETE", "/v1/pools/none", "", Kept.WAITING, "");
        group("unread closed keys", Kept.UNREAD, Shapes.closedKeys());
        keys();
        rules();
        operations();
    }

    private static <T> void first(long most, Map<String, T> shapes, BiConsumer<String, T> add) {
        shapes.entrySet().stream().limit(most).forEach(shape -> add.accept(shape.getKey(), shape.getValue()));
    }

    private void nativeAppend(String shape, Kept kept, Append append) {
        exchange(shape, kept, Wire.Request.newBuilder().setAppend(ToWire.append(append)));
        grpc(STORE + "Append", shape, kept, ToWire.append(append));
        http("POST", "/v1/append", shape, kept, Bodies.json(append));
    }

    private void append(String shape, Kept kept, Append append) {
        nativeAppend(shape, kept, append);
        http("POST", "/v1/explain", shape, kept, Bodies.json(append));
        if (append.condition().clauses().size() > 1 || !append.limits().isEmpty()) return;
        grpc(UMADB + "Append", shape, kept, Bodies.uma(append));
        String condition = append.condition().clauses().stream()
                .map(clause -> ",\"condition\":{\"failIfEventsMatch\":" + Bodies.json(clause.query()) + "}")
                .findAny()
                .orElse("");
        http("POST", "/dcb/append", shape, kept, "{\"events\":" + Bodies.json(append.events()) + condition + "}");
    }

    private void group(String shape, Kept kept, Group group) {
        exchange(shape, kept, Wire.Request.newBuilder().setGroup(ToWire.group(group)));
        http("POST", "/v1/group", shape, kept, Bodies.json(group));
    }

    private void read(String shape, Kept kept, Read read) {
        exchange(shape, kept, Wire.Request.newBuilder().setRead(ToWire.read(read)));
        grpc(STORE + "Read", shape, kept, ToWire.read(read));
        http("POST", "/v1/read", shape, kept, Bodies.json(read));
    }

    /** Subscriptions are open, even while the node is stalled. */
    private void stream(String shape, Kept kept, Query query) {
        grpc(STORE + "Scan", shape, kept, ToWire.scan(Selection.events(query), Consistency.FRESH, null));
        grpc(
                UMADB + "Read",
                shape,
                kept,
                Uma.ReadRequest.newBuilder().setQuery(Bodies.uma(query)).build());
        if (kept == Kept.WAITING) http("POST", "/v1/count", shape, kept, "{\"query\":" + Bodies.json(query) + "}");
        grpc(STORE + "Subscribe", shape, kept, ToWire.subscribe(query, Position.START, null));
        grpc(
                UMADB + "Subscribe",
                shape,
                Kept.UNREAD,
                Uma.SubscribeRequest.newBuilder().setQuery(Bodies.uma(query)).build());
        String inUrl = Bodies.inUrl(query);
        if (inUrl.length() > LONGEST_URL_BYTES) return;
        http("GET", "/dcb/read?query=" + inUrl, shape, kept, "");
        http("GET", "/v1/subscribe?query=" + inUrl, shape, kept, "");
    }

    private void keys() {
        for (String key : List.of("k", Shapes.LONGEST_KEY)) {
            String shape = "a key of " + key.length();
            var abandon = Wire.Abandon.newBuilder().setKey(key).build();
            exchange(shape, Kept.WAITING, Wire.Request.newBuilder().setAbandon(abandon));
            grpc(STORE + "Abandon", shape, Kept.WAITING, abandon);
            http("POST", "/v1/abandon", shape, Kept.WAITING, "{\"key\":\"" + key + "\"}");
            exchange(shape, Kept.WAITING, Wire.Request.newBuilder().setLookUp(ToWire.lookUp(key, Consistency.FRESH)));
            grpc(STORE + "LookUp", shape, Kept.WAITING, ToWire.lookUp(key, Consistency.FRESH));
            http("GET", "/v1/lookup?key=" + key, shape, Kept.WAITING, "");
        }
        grpc(
                UMADB + "GetTrackingInfo",
                "",
                Kept.WAITING,
                Uma.TrackingRequest.newBuilder().setSource("s").build());
        least(UMADB + "Head", Kept.WAITING);
        least(UMADB + "GetServerInfo", Kept.IN_GATEWAY);
    }

    private void rules() {
        for (Kept kept : List.of(Kept.WAITING, Kept.UNREAD)) {
            least(STORE + "ListRules", kept);
            http("GET", "/v1/rules", "", kept, "");
        }
        for (Kept kept : List.of(Kept.WAITING, Kept.UNREAD)) {
            grpc(
                    STORE + "Balances",
                    "",
                    kept,
                    BalanceWire.request(BalanceQuery.of("places", ""), Consistency.FRESH, null, null));
            http("POST", "/v1/balances", "", kept, "{\"rule\":\"places\"}");
        }
        var widest = new BalanceQuery("wide0", "", Shapes.WIDEST_RULE.taken());
        grpc(STORE + "Balances", "widest", Kept.WAITING, BalanceWire.request(widest, Consistency.FRESH, null, null));
        var check = AdminWire.CheckRuleRequest.newBuilder().setRule(RuleWire.toWire(Shapes.WIDEST_RULE));
        grpc(ADMIN + "CheckRule", "widest", Kept.WAITING, check.build());
        grpc(ADMIN + "ChangeRule", "widest", Kept.WAITING, RuleWire.toWire(RuleChange.set(Shapes.WIDEST_RULE)));
        http("POST", "/v1/admin/check-rule", "widest", Kept.WAITING, Bodies.json(Shapes.WIDEST_RULE));
        http("PUT", "/v1/rules/wide", "widest", Kept.WAITING, Bodies.json(Shapes.WIDEST_RULE));
        http("GET", "/v1/rules/wide", "", Kept.WAITING, "");
        http("DELETE", "/v1/rules/wide", "", Kept.WAITING, "");
        for (String step : List.of("ListDeclinedFollowUps", "RetryFollowUp", "DismissFollowUp"))
            least(ADMIN + step, Kept.WAITING);
        http("GET", "/v1/declined-follow-ups", "", Kept.WAITING, "");
        for (String step : List.of("retry", "dismiss"))
            http("POST", "/v1/declined-follow-ups/" + step, "", Kept.WAITING, "{\"position\":1}");
    }

    private void pool(Pool pool) {
        String name = pool.name();
        grpc(ADMIN + "ChangePool", name, Kept.WAITING, PoolWire.toWire(PoolChange.set(pool)));
        http("PUT", "/v1/pools/" + name, "", Kept.WAITING, Bodies.json(pool));
        for (Kept kept : List.of(Kept.WAITING, Kept.UNREAD)) {
            grpc(
                    ADMIN + "GetPool",
                    name,
                    kept,
                    Wire.GetPoolRequest.newBuilder().setName(name).build());
            http("GET", "/v1/pools/" + name, "", kept, "");
        }
    }

    private void operations() {
        for (String step : List.of(
                "Init",
                "AddVoter",
                "ReplaceVoter",
                "RemoveVoter",
                "DeclareEmptied",
                "TransferLeader",
                "ConfirmClock",
                "Vouch",
                "Verify")) least(ADMIN + step, Kept.WAITING);
        for (String step : List.of("init", "transfer-leader", "vouch", "confirm-clock"))
            http("POST", "/v1/admin/" + step, "", Kept.WAITING, "");
        http("POST", "/v1/admin/add-voter", "", Kept.WAITING, "{\"id\":\"n2\",\"peer\":\"127.0.0.1:1\"}");
        http(
                "POST",
                "/v1/admin/replace-voter",
                "",
                Kept.WAITING,
                "{\"replaced\":\"n1\",\"id\":\"n2\",\"peer\":\"127.0.0.1:1\"}");
        http("POST", "/v1/admin/remove-voter", "", Kept.WAITING, "{\"id\":\"n2\"}");
        http("POST", "/v1/admin/declare-emptied", "", Kept.WAITING, "{\"id\":\"n2\"}");
        http("GET", "/v1/cluster", "", Kept.WAITING, "");
        http("GET", "/v1/top", "", Kept.WAITING, "");
        least(ADMIN + "Top", Kept.WAITING);
        var start = ByteBuffer.allocate(ChainHead.BYTES);
        ChainHead.EMPTY.writeTo(start);
        var batches = AdminWire.BatchesRequest.newBuilder().setFresh(true).setAfter(ByteString.copyFrom(start.array()));
        grpc(ADMIN + "Batches", "", Kept.UNREAD, batches.build());
        for (String method : List.of(
                ADMIN + "Status", STORE + "ReportView", "grpc.health.v1.Health/Check", "grpc.health.v1.Health/Watch"))
            least(method, Kept.IN_GATEWAY);
        for (String path :
                List.of("/v1/status", "/v1/views", "/v1/openapi.yaml", "/metrics", "/healthz", "/readyz", "/"))
            http("GET", path, "", Kept.IN_GATEWAY, "");

        String reflection = "grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
        byte[] file = ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol("kestrel.v1.Admin")
                .build()
                .toByteArray();
        loads.add(new Load(
                reflection,
                20,
                Kept.IN_GATEWAY,
                clients -> clients.grpc(reflection, false, Collections.nCopies(30, file))));
        loads.add(new Load(
                "calls without a message",
                2000,
                Kept.IN_GATEWAY,
                clients -> clients.grpc(STORE + "Append", false, List.of())));
        loads.add(new Load(
                "idle exchanges",
                2000,
                Kept.IN_GATEWAY,
                clients -> clients.grpc(STORE + "Exchange", false, List.of(new byte[0]))));
        byte[] compressible = ToWire.append(Append.of(Event.of("A").withData("x".repeat(Limits.DATA_BYTES))))
                .toByteArray();
        loads.add(new Load(
                "gzip", 3, Kept.WAITING, clients -> clients.grpc(STORE + "Append", true, List.of(compressible))));
    }

    private void least(String method, Kept kept) {
        grpc(method, "", kept, AdminWire.Done.getDefaultInstance());
    }

    private void exchange(String shape, Kept kept, Wire.Request.Builder request) {
        Wire.Requests message = Wire.Requests.newBuilder()
                .addRequests(request.setTimeoutMillis(3_600_000))
                .build();
        String name = request.getCallCase() + " " + shape;
        if (kept != Kept.WAITING || message.getSerializedSize() > 2000) {
            grpc(STORE + "Exchange", name, kept, message);
            return;
        }
        // On one stream, whose own charge would otherwise hide theirs.
        List<byte[]> messages = Collections.nCopies(2000, message.toByteArray());
        loads.add(new Load(
                STORE + "Exchange " + name, 1, kept, clients -> clients.grpc(STORE + "Exchange", false, messages)));
    }

    private void grpc(String method, String shape, Kept kept, Message request) {
        byte[] bytes = request.toByteArray();
        grpcMethods.add(method);
        loads.add(new Load(
                method + " " + shape + " " + kept,
                copies(kept, bytes.length, 500),
                kept,
                clients -> clients.grpc(method, false, List.of(bytes))));
    }

    private void http(String method, String target, String shape, Kept kept, String body) {
        String path = target.replaceFirst("\\?.*", "");
        loads.add(new Load(
                method + " " + path + " " + shape + " " + kept,
                copies(kept, target.length() + body.length(), 50),
                kept,
                clients -> clients.http(method, target, body)));
    }

    /** Enough to stand out from the noise. */
    private static int copies(Kept kept, int bytes, int most) {
        return kept == Kept.UNREAD ? UNREAD_COPIES : Math.clamp((256 << 10) / Math.max(1, bytes), 2, most);
    }
}
