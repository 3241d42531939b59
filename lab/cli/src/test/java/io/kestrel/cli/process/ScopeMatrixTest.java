package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.stub.ClientCalls;
import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Limit;
import io.kestrel.model.Pool;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.StoreGrpc;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * Every call of every protocol, made with the greatest grant that can have a scope. The node itself lists its calls, so a new one
 * fails here until it has a row.
 *
 * <p>A row is a call, its verdict and a request. An {@code open} call is answered, and a {@code closed} one is forbidden. The
 * request of a {@code scoped} one has a blank, and is answered or forbidden by what fills that. No answer may show a secret.
 */
class ScopeMatrixTest extends SecureProcessTest {
    private static final String SECRET = "SECRET";

    /** For each blank, one filling within the scope, and then those outside it. */
    private static final Map<String, List<String>> FILLINGS = Map.of(
            "$QUERY",
                    List.of(
                            "{items:[{types:['SeatPaid'],tags:['a']}]}",
                            "{items:[{types:['SeatRefunded'],tags:['a']}]}",
                            "{items:[{types:['SeatPaid','SeatPaidLate'],tags:['a']}]}",
                            "{items:[{types:['MailFailed'],tags:['a']}]}",
                            "{items:[{types:['SeatPaid'],tags:['a']},{tags:['a']}]}",
                            "{items:[{tags:['a']}]}"),
            "$OR_ALL", List.of("{items:[{types:['SeatPaid']}]}", "{items:[]}", "{items:[{}]}"),
            "$APPENDED", List.of("MailSent", "SeatRefunded", "SeatPaid", "Mai", "mailSent"),
            "$READ", List.of("SeatPaid", "SeatRefunded"),
            "$KEY", List.of("mail", "refund", "mixed"),
            "$CONSUMER", List.of("paid", "refunds", "everything"),
            "$BALANCES", List.of("payments", "one-refund"),
            "$RULE", List.of("paid", "one-refund"));

    private static final String APPENDS = """
            events:[{type:'MailSent'},{type:'$APPENDED'}]
            events:[{type:'MailSent'}],condition:[{query:$QUERY}]
            events:[{type:'MailSent'}],condition:[{query:$OR_ALL}]
            events:[{type:'MailSent'}],limits:[{taken:{items:[{types:['MailSent','$READ']}]},atMost:999}]
            events:[{type:'MailSent'}],limits:[{taken:{items:[{types:['MailSent']}]},returned:$QUERY,atMost:999}]
            events:[{type:'MailSent'}],followUp:{events:[{type:'$APPENDED'}],afterMillis:1}
            events:[{type:'MailSent'}],followUp:{events:[{type:'MailSent'}],afterMillis:1,unless:$QUERY}
            events:[{type:'MailSent'}],followUp:{events:[{type:'MailSent'}],afterMillis:1,unless:$OR_ALL}
            events:[{type:'MailSent'}],ack:{consumer:'$CONSUMER',receipt:'RECEIPT'}
            """;

    /** {@code APPEND} stands for each of {@link #APPENDS}, and {@code QUERY} for both kinds of query. */
    private static final String ROWS = """
            kestrel.v1.Store/Exchange | scoped | requests:{append:{APPEND}}
            kestrel.v1.Store/Exchange | scoped | requests:{append:{APPEND,key:'NEW_KEY'}}
            kestrel.v1.Store/Exchange | scoped | requests:{group:{members:[{events:[{type:'MailSent'}]},{APPEND}]}}
            kestrel.v1.Store/Exchange | scoped | requests:{group:{shared:{query:QUERY},members:{events:{type:'MailSent'}}}}
            kestrel.v1.Store/Exchange | scoped | requests:{read:{selections:{query:QUERY}}}
            kestrel.v1.Store/Exchange | scoped | requests:{read:{selections:{query:QUERY,mode:COUNT}}}
            kestrel.v1.Store/Exchange | scoped | requests:{read:{selections:{query:QUERY,mode:NEWEST},atLeast:0}}
            kestrel.v1.Store/Exchange | scoped | requests:{read:{selections:{query:QUERY,mode:BACKWARDS,limit:0}}}
            kestrel.v1.Store/Exchange | scoped | requests:{read:{selections:{query:$QUERY,mode:SUM}}}
            kestrel.v1.Store/Exchange | scoped | requests:{lookUp:{key:'$KEY'}}
            kestrel.v1.Store/Exchange | scoped | requests:{abandon:{key:'$KEY'}}
            kestrel.v1.Store/Exchange | open | requests:{lookUp:{key:'declined'}}
            kestrel.v1.Store/Exchange | open | requests:{abandon:{key:'declined'}}
            kestrel.v1.Store/Exchange | open | requests:{append:{events:{type:'MailSent'},key:'declined'}}
            kestrel.v1.Store/Exchange | scoped | requests:{append:{events:[{type:'$APPENDED',perPicked:true}],pick:{pools:['payments'],count:1},key:'NEW_KEY'}}
            kestrel.v1.Store/Append | scoped | APPEND
            kestrel.v1.Store/Append | scoped | events:[{type:'MailSent',perPicked:true}],followUp:{events:[{type:'$APPENDED',perPicked:true}],afterMillis:1},pick:{pools:['payments'],count:1}
            kestrel.v1.Store/Append | open | events:{type:'MailSent'},key:'over-limit'
            kestrel.v1.Store/Abandon | scoped | key:'$KEY'
            kestrel.v1.Store/Abandon | open | key:'over-limit'
            kestrel.v1.Store/LookUp | scoped | key:'$KEY'
            kestrel.v1.Store/LookUp | open | key:'over-limit'
            kestrel.v1.Store/Read | scoped | selections:[{query:{items:{types:'SeatPaid'}}},{query:QUERY}]
            kestrel.v1.Store/Scan | scoped | selection:{query:QUERY}
            kestrel.v1.Store/Scan | scoped | selection:{query:QUERY,mode:COUNT}
            kestrel.v1.Store/Subscribe | scoped | query:QUERY
            kestrel.v1.Store/ListRules | open |
            kestrel.v1.Store/Balances | scoped | rule:'$BALANCES'
            kestrel.v1.Store/Balances | scoped | rule:'payments',types:['SeatPaid','$READ']
            kestrel.v1.Store/Balances | scoped | rule:'payments',resume:{rule:{name:'a',tagPrefix:'fan:',taken:'$READ'},head:3}
            kestrel.v1.Store/ReportView | open | name:'seats',version:1,problem:'SECRET'
            kestrel.v1.Consumers/Put | scoped | name:'NEW_KEY',query:QUERY
            kestrel.v1.Consumers/Put | scoped | name:'$CONSUMER',query:{items:{types:'SeatPaid'}}
            kestrel.v1.Consumers/List | open |
            kestrel.v1.Consumers/Receive | scoped | consumer:'$CONSUMER'
            kestrel.v1.Consumers/Ack | scoped | consumer:'$CONSUMER',receipts:'RECEIPT'
            kestrel.v1.Consumers/Confirm | scoped | consumer:'$CONSUMER',receipts:'RECEIPT'
            kestrel.v1.Consumers/Nack | scoped | consumer:'$CONSUMER',receipts:'RECEIPT'
            kestrel.v1.Consumers/ListParked | scoped | consumer:'$CONSUMER'
            kestrel.v1.Consumers/Replay | scoped | consumer:'$CONSUMER'
            kestrel.v1.Consumers/Discard | scoped | consumer:'$CONSUMER',position:1
            kestrel.v1.Consumers/Delete | scoped | consumer:'$CONSUMER'
            kestrel.v1.Admin/Status | open |
            kestrel.v1.Admin/ChangeRule | scoped | set:{name:'paid',tagPrefix:'b',taken:'$READ',atMost:9}
            kestrel.v1.Admin/ChangeRule | scoped | set:{name:'$RULE',tagPrefix:'b',taken:'SeatPaid',atMost:9}
            kestrel.v1.Admin/ChangeRule | scoped | remove:'$RULE'
            kestrel.v1.Admin/ChangePool | scoped | set:{name:'gig',rule:'$RULE',rows:{tags:'fan:1'}}
            kestrel.v1.Admin/GetPool | open | name:'gig'
            kestrel.v1.Admin/CheckRule | scoped | rule:{name:'a',tagPrefix:'fan:',taken:'MailSent',returned:'$READ'}
            GET /v1/top | closed |
            kestrel.v1.Admin/Top | closed |
            kestrel.v1.Admin/ListDeclinedFollowUps | closed |
            kestrel.v1.Admin/RetryFollowUp | closed | position:1
            kestrel.v1.Admin/DismissFollowUp | closed | position:1
            GET /v1/declined-follow-ups | closed |
            POST /v1/declined-follow-ups/retry | closed | {position:1}
            POST /v1/declined-follow-ups/dismiss | closed | {position:1}
            kestrel.v1.Admin/Init | closed |
            kestrel.v1.Admin/AddVoter | closed |
            kestrel.v1.Admin/ReplaceVoter | closed |
            kestrel.v1.Admin/RemoveVoter | closed |
            kestrel.v1.Admin/DeclareEmptied | closed |
            kestrel.v1.Admin/TransferLeader | closed |
            kestrel.v1.Admin/ConfirmClock | closed |
            kestrel.v1.Admin/Vouch | closed |
            kestrel.v1.Admin/Verify | closed |
            kestrel.v1.Admin/Batches | closed |
            umadb.v1.DCB/Append | scoped | events:{eventType:'$APPENDED'}
            umadb.v1.DCB/Append | scoped | events:{eventType:'MailSent'},condition:{failIfEventsMatch:QUERY,after:1}
            umadb.v1.DCB/Append | scoped | condition:{failIfEventsMatch:QUERY,after:1}
            umadb.v1.DCB/Append | closed | events:{eventType:'MailSent'},trackingInfo:{source:'a',position:1}
            umadb.v1.DCB/Read | scoped | query:QUERY
            umadb.v1.DCB/Subscribe | scoped | query:QUERY
            umadb.v1.DCB/Head | open |
            umadb.v1.DCB/GetServerInfo | open |
            umadb.v1.DCB/GetTrackingInfo | closed | source:'a'
            grpc.health.v1.Health/Check | open |
            grpc.health.v1.Health/Watch | open |
            grpc.reflection.v1.ServerReflection/ServerReflectionInfo | open | listServices:''
            POST /v1/append | scoped | {APPEND}
            POST /v1/append | scoped | {events:[{type:'$APPENDED',perPicked:true}],pick:{pools:['payments'],count:1}}
            POST /v1/append | open | {events:[{type:'MailSent'}],key:'declined'}
            POST /v1/group | scoped | {members:[{events:[{type:'MailSent'}]},{APPEND}]}
            POST /v1/group | scoped | {shared:[{query:QUERY}],members:[{events:[{type:'MailSent'}]}]}
            POST /v1/abandon | scoped | {key:'$KEY'}
            POST /v1/abandon | open | {key:'declined'}
            GET /v1/lookup | scoped | ?key=$KEY
            GET /v1/lookup | open | ?key=declined
            POST /v1/read | scoped | {query:QUERY}
            POST /v1/read | scoped | {query:QUERY,newest:true}
            POST /v1/read | scoped | {queries:[{query:{items:[{types:['SeatPaid']}]}},{query:QUERY}]}
            POST /v1/read | closed | {}
            POST /v1/count | scoped | {query:QUERY}
            POST /v1/balances | scoped | {rule:'$BALANCES'}
            POST /v1/balances | scoped | {rule:'payments',types:['$READ']}
            POST /v1/sum | scoped | {query:$QUERY}
            GET /v1/subscribe | scoped | ?query=QUERY
            GET /v1/subscribe | closed |
            POST /v1/explain | scoped | {events:[{type:'MailSent'}],condition:[{query:QUERY}]}
            POST /v1/explain | scoped | {events:[{type:'MailSent'}],limits:[{taken:{items:[{types:['MailSent','$READ']}]},atMost:9}]}
            POST /v1/explain | scoped | {events:[{type:'$READ',tags:['fan:ada']}]}
            POST /v1/explain | scoped | {events:[{type:'MailSent'}],key:'$KEY'}
            POST /v1/explain | scoped | {events:[{type:'MailSent'}],followUp:{events:[{type:'MailSent'}],afterMillis:1,unless:QUERY}}
            POST /v1/explain | open | {events:[{type:'MailSent'}],key:'declined'}
            POST /dcb/append | scoped | {events:[{type:'$APPENDED'}]}
            POST /dcb/append | scoped | {events:[{type:'MailSent'}],condition:{failIfEventsMatch:QUERY}}
            GET /dcb/read | scoped | ?query=QUERY
            GET /dcb/read | closed |
            PUT /v1/consumers/$CONSUMER | scoped | {query:{items:[{types:['SeatPaid']}]}}
            PUT /v1/consumers/NEW_KEY | scoped | {query:QUERY}
            GET /v1/consumers | open |
            GET /v1/consumers/$CONSUMER | scoped |
            POST /v1/consumers/$CONSUMER/receive | scoped |
            POST /v1/consumers/$CONSUMER/ack | scoped | {receipts:['RECEIPT']}
            POST /v1/consumers/$CONSUMER/confirm | scoped | {receipts:['RECEIPT']}
            POST /v1/consumers/$CONSUMER/nack | scoped | {receipts:['RECEIPT']}
            GET /v1/consumers/$CONSUMER/parked | scoped |
            POST /v1/consumers/$CONSUMER/replay | scoped |
            POST /v1/consumers/$CONSUMER/discard | scoped | {position:1}
            DELETE /v1/consumers/$CONSUMER | scoped |
            PUT /v1/rules/$RULE | scoped | {tagPrefix:'b',taken:['SeatPaid'],atMost:9}
            PUT /v1/rules/NEW_KEY | scoped | {tagPrefix:'b',taken:['$READ'],atMost:9}
            GET /v1/rules | open |
            GET /v1/rules/one-refund | open |
            DELETE /v1/rules/$RULE | scoped |
            PUT /v1/pools/NEW_KEY | scoped | {rule:'$RULE',rows:[['fan:1']]}
            GET /v1/pools/one-refund | open |
            DELETE /v1/pools/$RULE | scoped |
            POST /v1/admin/check-rule | scoped | {tagPrefix:'fan:',taken:['$READ'],atMost:0}
            POST /v1/admin/init | closed |
            POST /v1/admin/add-voter | closed |
            POST /v1/admin/replace-voter | closed |
            POST /v1/admin/remove-voter | closed |
            POST /v1/admin/declare-emptied | closed |
            POST /v1/admin/transfer-leader | closed |
            POST /v1/admin/confirm-clock | closed |
            POST /v1/admin/vouch | closed |
            GET /v1/views | open |
            GET /v1/status | open |
            GET /v1/cluster | open |
            GET /v1/openapi.yaml | open |
            GET /metrics | open |
            GET /healthz | open |
            HEAD /healthz | open |
            OPTIONS /healthz | open |
            GET /readyz | open |
            HEAD /readyz | open |
            OPTIONS /readyz | open |
            GET / | open |
            """;

    private static final Map<String, Descriptors.MethodDescriptor> METHODS = Stream.of(
                    StoreGrpc.getServiceDescriptor(),
                    AdminGrpc.getServiceDescriptor(),
                    ConsumersGrpc.getServiceDescriptor(),
                    DCBGrpc.getServiceDescriptor(),
                    HealthGrpc.getServiceDescriptor(),
                    ServerReflectionGrpc.getServiceDescriptor())
            .flatMap(service -> service.getMethods().stream())
            .collect(Collectors.toMap(
                    MethodDescriptor::getFullMethodName,
                    method -> ((ProtoMethodDescriptorSupplier) Objects.requireNonNull(method.getSchemaDescriptor()))
                            .getMethodDescriptor()));

    private record Answer(boolean isForbidden, boolean isServed, String text) {}

    private String token = "";
    private String receipt = "";

    @Test
    void everyCallHasAVerdict() {
        startSecure(1);
        token = secrets().secret(Grant.ADMIN);
        String services = grpc(
                        channel(token), "grpc.reflection.v1.ServerReflection/ServerReflectionInfo", "listServices:''")
                .text();
        assertThat(Pattern.compile("name: \"(.*)\"").matcher(services).results().map(found -> found.group(1)))
                .hasSameElementsAs(METHODS.values().stream()
                        .map(method -> method.getService().getFullName())
                        .toList());
        List<String> calls = new ArrayList<>(METHODS.keySet());
        for (String path : http("GET /none", "")
                .text()
                .replaceAll("(?s).*use one of |\".*", "")
                .split(", ", -1)) {
            String allowed = https(
                            "PATCH " + path.replace("{name}", "a"), token, "", HttpResponse.BodyHandlers.discarding())
                    .headers()
                    .firstValue("Allow")
                    .orElseThrow();
            for (String method : allowed.split(", ", -1)) calls.add(method + " " + path);
        }

        assertThat(ROWS.lines()
                        .map(row ->
                                row.substring(0, row.indexOf(" |")).replaceAll("\\$\\w+|NEW_KEY|one-refund", "{name}")))
                .as("the calls that have a row in ROWS")
                .hasSameElementsAs(calls);
    }

    @Test
    void noCallReachesBeyondTheScope() {
        startSecure(1);
        KestrelClient admin = client();
        fill(admin);
        Position before = admin.read(Read.of()).head();
        token = addToken("mailer", "rules", "--append-types", "Mail*", "--read-types", "SeatPaid,MailSent");
        assertThat(https("GET /v1/status", secrets().secret(Grant.READ), "", HttpResponse.BodyHandlers.ofString())
                        .body())
                .contains(SECRET);

        var softly = new SoftAssertions();
        ManagedChannel channel = channel(token);
        ROWS.lines()
                .flatMap(row ->
                        APPENDS.lines().map(append -> row.replaceAll("\\bAPPEND\\b", Matcher.quoteReplacement(append))))
                .flatMap(row -> Stream.of("\\$QUERY", "\\$OR_ALL").map(blank -> row.replaceAll("(?<!\\$)QUERY", blank)))
                .distinct()
                .forEach(row -> check(row, channel, softly));

        softly.assertAll();
        assertThat(admin.read(Read.of(Selection.events(Query.ALL).after(before)))
                        .first()
                        .events())
                .isNotEmpty()
                .allMatch(stored -> stored.event().type().equals("MailSent")
                        && stored.writer().equals("mailer"));
        assertThat(admin.consumers().list())
                .extracting(status -> status.definition().name())
                .contains("refunds", "everything");
        assertThat(admin.append(Append.of(refund()))).isInstanceOf(AppendResult.Declined.class);
        assertThat(first().output())
                .contains("Denied kestrel.v1.Store/Exchange to token 'mailer'", "ChangeRule by token 'mailer'");
    }

    private static Event refund() {
        return Event.of("SeatRefunded", "a", "fan:" + SECRET).withData(SECRET);
    }

    private void fill(KestrelClient admin) {
        admin.admin().setRule(Rule.onPrefix("one-refund", "fan:", 1, "SeatRefunded"));
        admin.admin().setRule(Rule.onPrefix("payments", "fan:", 9, "SeatPaid"));
        for (String rule : List.of("one-refund", "payments"))
            admin.admin().setPool(new Pool(rule, rule, List.of(List.of("fan:1"))));
        committed(admin.append(Append.of(Event.of("SeatPaid", "a"))));
        committed(admin.append(Append.of(Event.of("MailFailed")).withKey("mail")));
        committed(admin.append(
                Append.of(refund()).withKey("refund").followedBy(FollowUp.after(Duration.ofMillis(1), refund()))));
        // The one event that is out of scope lies beyond the first page of a read.
        List<Event> mixed =
                new ArrayList<>(Collections.nCopies(7, Event.of("MailFailed").withData("x".repeat(1_000_000))));
        mixed.add(Event.of("FanBanned"));
        committed(admin.append(Append.of(mixed).withKey("mixed")));
        admin.append(Append.of(refund()).withKey("declined"));
        admin.append(Append.of(refund())
                .within(Limit.atMost(0, Query.tagged("fan:" + SECRET)))
                .withKey("over-limit"));
        admin.consumers().put(ConsumerDefinition.of("paid", Query.ofTypes("SeatPaid")));
        admin.consumers().put(ConsumerDefinition.of("refunds", Query.typeAndTags("SeatRefunded", "fan:" + SECRET)));
        admin.consumers().put(ConsumerDefinition.of("everything", Query.ALL));
        receipt = admin.consumers()
                .receive("refunds", 1, Duration.ofSeconds(30))
                .getFirst()
                .receipt()
                .token();
        await("the follow-up's end", () -> admin.status().details().toString().contains("lastDeclined"));
    }

    private void check(String row, ManagedChannel channel, SoftAssertions softly) {
        String blank =
                FILLINGS.keySet().stream().filter(row::contains).findFirst().orElse("");
        assertThat(row)
                .contains(blank.isEmpty() ? " |" : "| scoped |")
                .doesNotContain(blank.isEmpty() ? "| scoped |" : "| open |");
        List<String> fillings = FILLINGS.getOrDefault(blank, List.of(""));
        for (String filling : fillings) {
            String filled = row.replace(blank, filling)
                    .replace("RECEIPT", receipt)
                    .replace("NEW_KEY", UUID.randomUUID().toString());
            String[] parts = filled.split(" \\| ?", -1);
            Answer answer =
                    METHODS.containsKey(parts[0]) ? grpc(channel, parts[0], parts[2]) : http(parts[0], parts[2]);
            boolean isAllowed = !parts[1].equals("closed") && filling.equals(fillings.getFirst());
            softly.assertThat(isAllowed ? answer.isServed() : answer.isForbidden())
                    .as("%s -> %s", filled, answer)
                    .isTrue();
            softly.assertThat(answer.text()).as(filled).doesNotContain(SECRET);
        }
    }

    private Answer http(String route, String request) {
        String json = request.replaceAll("(?<=[{,])(\\w+):", "\"$1\":").replace('\'', '"');
        int value = json.startsWith("?") ? json.indexOf('=') + 1 : 0;
        String parameters = value == 0
                ? ""
                : json.substring(0, value) + URLEncoder.encode(json.substring(value), StandardCharsets.UTF_8);
        var response = https(route + parameters, token, value == 0 ? json : "", HttpResponse.BodyHandlers.ofLines());
        try (Stream<String> lines = response.body()) {
            String text = lines.limit(route.endsWith("/subscribe") ? 2 : Long.MAX_VALUE)
                    .collect(Collectors.joining("\n"));
            return new Answer(
                    response.statusCode() == 403, Set.of(200, 409, 412).contains(response.statusCode()), text);
        }
    }

    /** The first message of the answer. */
    private static Answer grpc(ManagedChannel channel, String name, String request) {
        Descriptors.MethodDescriptor schema = Objects.requireNonNull(METHODS.get(name));
        var message = DynamicMessage.newBuilder(schema.getInputType());
        var method = MethodDescriptor.newBuilder(
                        ProtoUtils.marshaller(DynamicMessage.getDefaultInstance(schema.getInputType())),
                        ProtoUtils.marshaller(DynamicMessage.getDefaultInstance(schema.getOutputType())))
                .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
                .setFullMethodName(name)
                .build();
        var call = channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(PATIENCE));
        try {
            TextFormat.merge(
                    Pattern.compile("[A-Z](?=[A-Za-z]*:)")
                            .matcher(request)
                            .replaceAll(capital -> "_" + capital.group().toLowerCase(Locale.ROOT)),
                    message);
            String text = ClientCalls.blockingServerStreamingCall(call, message.build())
                    .next()
                    .toString();
            return new Answer(
                    text.contains("kind: FORBIDDEN"), !text.matches("(?s).*(invalid|refused|unknown) \\{.*"), text);
        } catch (StatusRuntimeException failure) {
            return new Answer(
                    failure.getStatus().getCode() == Status.Code.PERMISSION_DENIED, false, failure.toString());
        } catch (TextFormat.ParseException e) {
            throw new AssertionError(request, e);
        } finally {
            call.cancel("one message is enough", null);
        }
    }
}
