package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.stub.ClientCalls;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.client.Subscription;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Token;
import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TokensTest extends SecureProcessTest {
    private static final Query SALES = Query.tagged("fan:ada");

    @Test
    void everyGrpcMethodRefusesNoTokenAWrongTokenAndTooSmallAGrant() {
        startSecure(1);
        List<String> methods = Stream.of(
                        StoreGrpc.getServiceDescriptor(),
                        AdminGrpc.getServiceDescriptor(),
                        ConsumersGrpc.getServiceDescriptor(),
                        DCBGrpc.getServiceDescriptor(),
                        HealthGrpc.getServiceDescriptor(),
                        ServerReflectionGrpc.getServiceDescriptor())
                .map(ServiceDescriptor::getMethods)
                .flatMap(Collection::stream)
                .map(MethodDescriptor::getFullMethodName)
                .toList();

        for (String token : Arrays.asList(
                null, Token.newSecret(), secrets().tokens().list().getLast().sha256())) {
            ManagedChannel channel = channel(token);
            for (String method : methods) {
                boolean isProbe = token == null && method.equals("grpc.health.v1.Health/Check");
                assertThat(call(channel, method))
                        .as(method)
                        .isEqualTo(isProbe ? Status.Code.OK : Status.Code.UNAUTHENTICATED);
            }
        }
        for (Grant grant : List.of(Grant.READ, Grant.APPEND)) {
            ManagedChannel channel = channel(secrets().secret(grant));
            for (String method : methods) {
                boolean forAdmins =
                        (method.contains("Admin/") && !method.matches(".*/(Status|Top|ListDeclinedFollowUps|GetPool)"))
                                || method.matches(".*Consumers/(Put|Delete|Replay|Discard)");
                boolean forbidden = forAdmins
                        || (method.matches(".*/(Append|Abandon|Receive|Confirm|Ack|Nack)") && grant == Grant.READ);
                Status.Code code = call(channel, method);
                if (forbidden) assertThat(code).as("%s by %s", method, grant).isEqualTo(Status.Code.PERMISSION_DENIED);
                else
                    assertThat(code)
                            .as("%s by %s", method, grant)
                            .isNotIn(
                                    Status.Code.PERMISSION_DENIED,
                                    Status.Code.UNAUTHENTICATED,
                                    Status.Code.UNIMPLEMENTED);
            }
        }
    }

    /** The routes come from the node's own description, so a new one is covered as soon as it exists. */
    @Test
    void everyHttpRouteRefusesNoTokenAWrongTokenAndTooSmallAGrant() {
        startSecure(1);
        String reader = secrets().secret(Grant.READ);
        String description = https("GET /v1/openapi.yaml", reader, "", BodyHandlers.ofString())
                .body();
        List<String> routes = Pattern.compile("(?m)^  (/\\S+):\\n    (get|post):")
                .matcher(description)
                .results()
                .filter(route -> !route.group(1).startsWith("/console/"))
                .filter(route -> !List.of("/healthz", "/readyz").contains(route.group(1)))
                .map(route -> route.group(2).toUpperCase(Locale.ROOT) + " " + route.group(1))
                .collect(Collectors.toCollection(ArrayList::new));
        routes.addAll(List.of(
                "GET /dcb/read", "POST /dcb/append", "GET /v1/rules/a", "PUT /v1/rules/a", "DELETE /v1/rules/a"));
        for (String method : List.of("GET", "PUT", "DELETE"))
            routes.addAll(List.of(method + " /v1/consumers/a", method + " /v1/pools/a"));
        Stream.of("receive", "confirm", "ack", "nack", "replay", "discard")
                .forEach(verb -> routes.add("POST /v1/consumers/a/" + verb));
        routes.add("GET /v1/consumers/a/parked");
        assertThat(routes).contains("POST /v1/append", "GET /v1/subscribe", "POST /v1/admin/vouch");

        for (String route : routes) {
            assertThat(codeOf(route, null)).as(route).isEqualTo(401);
            assertThat(codeOf(route, Token.newSecret())).as(route).isEqualTo(401);
            boolean forAdmins =
                    route.contains("/admin/") || route.matches("(PUT|DELETE) .*|.*/(replay|discard|retry|dismiss)");
            boolean writes = route.matches(".*/(append|group|abandon|receive|confirm|ack|nack)");
            assertThat(codeOf(route, reader) == 403)
                    .as("%s is closed to readers", route)
                    .isEqualTo(forAdmins || writes);
            assertThat(codeOf(route, secrets().secret(Grant.APPEND)) == 403)
                    .as("%s is closed to writers", route)
                    .isEqualTo(forAdmins);
        }
        assertThat(codeOf("GET /no/such/route", null)).isEqualTo(401);
        assertThat(codeOf("GET /console/../v1/status", null)).isEqualTo(401);
        assertThat(codeOf("POST /v1/%61dmin/vouch", reader)).isEqualTo(403);
    }

    @Test
    void probesNeedNoTokenMetricsNeedNoReaderAndTheLogNamesWhoDidWhat() throws IOException {
        startSecure(1);
        assertThat(statusOf("GET /healthz", null)).isEqualTo(200);
        assertThat(statusOf("GET /readyz", null)).isEqualTo(200);
        String prometheus = secrets().secret(Grant.METRICS);
        assertThat(statusOf("GET /metrics", prometheus)).isEqualTo(200);
        assertThat(call(channel(prometheus), "grpc.health.v1.Health/Check")).isEqualTo(Status.Code.OK);
        for (String route : List.of("POST /v1/read", "GET /v1/status", "GET /v1/subscribe", "GET /dcb/read"))
            assertThat(codeOf(route, prometheus)).as(route).isEqualTo(403);
        assertThat(call(channel(prometheus), "kestrel.v1.Store/Exchange")).isEqualTo(Status.Code.PERMISSION_DENIED);

        String stranger = Token.newSecret();
        assertThat(statusOf("GET /v1/status?token=" + stranger, stranger)).isEqualTo(401);
        assertThat(call(channel(stranger), "kestrel.v1.Store/Read")).isEqualTo(Status.Code.UNAUTHENTICATED);
        clientWith(() -> secrets().secret(Grant.READ)).append(sale("A1", "ada"));
        committed(client().append(sale("A1", "ada")));
        https("POST /v1/admin/remove-voter", addToken("ada", "admin"), "{\"id\":\n\"n1\"}", BodyHandlers.discarding());
        kestrel("verify").succeeded();
        Path backup = Files.createDirectory(dir.resolve("backup"));
        Files.setPosixFilePermissions(backup, PosixFilePermissions.fromString("rwxr-xr-x"));
        kestrel("backup", backup.toString()).succeeded();

        assertThat(first().output())
                .contains(
                        "Denied POST /v1/read to token 'metrics' at 127.0.0.1",
                        "Denied GET /v1/status to a caller with no known token",
                        "Denied kestrel.v1.Store/Read to a caller with no known token",
                        "Denied kestrel.v1.Store/Exchange to token 'read'",
                        "Admin call POST /v1/admin/remove-voter by token 'ada' at 127.0.0.1: {\"id\":\"n1\"}",
                        "Admin call POST /v1/admin/remove-voter by token 'ada' at 127.0.0.1 failed",
                        "Admin call kestrel.v1.Admin/Verify by token 'admin'",
                        "Backup by token 'admin'")
                .doesNotContain(stranger);
        for (Path folder : List.of(first().dataDir(), backup))
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
                    .isEqualTo("rwx------");
    }

    @Test
    void theClientAndTheCommandsSayAtOnceWhatIsWrongWithAToken() {
        startSecure(1);
        KestrelClient stranger = clientWith(Token::newSecret);
        KestrelClient reader = clientWith(() -> secrets().secret(Grant.READ));

        assertThat(kindOf(stranger.append(sale("A1", "ada")))).isEqualTo(Invalid.Kind.UNAUTHENTICATED);
        assertThatThrownBy(() -> stranger.count(SALES)).hasMessageContaining("no token that this node knows");
        assertThatThrownBy(() -> stranger.subscribe(SALES, Position.of(0)).next())
                .isInstanceOf(InvalidRequestException.class);
        assertThat(kindOf(reader.append(sale("A1", "ada")))).isEqualTo(Invalid.Kind.FORBIDDEN);
        assertThat(kindOf(reader.append(Group.of(sale("A1", "ada"))).getFirst()))
                .isEqualTo(Invalid.Kind.FORBIDDEN);
        assertThat(reader.count(SALES)).isZero();

        kestrel("append", "SeatSold", "--tag", "fan:ada").succeeded();
        kestrel(
                        "append",
                        "SeatSold",
                        "--token-file",
                        secrets().secretFile(Grant.READ).toString())
                .endedWith(ExitCode.INVALID);
        assertThat(CommandRun.of(
                                "status",
                                "--connect",
                                first().spec().grpc(),
                                "--ca",
                                secrets().authority().toString())
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("Bearer TOKEN");
        assertThat(reader.count(SALES)).isOne();
    }

    @Test
    void aRevokedTokenLosesItsOpenStreamsAndNoSecretIsStoredOrLogged() throws IOException {
        startSecure(1);
        String doomed = addToken("doomed", "append");
        KestrelClient client = clientWith(() -> doomed);
        committed(client.append(sale("A1", "ada")));
        Subscription subscription = client.subscribe(SALES, Position.of(0));
        await("the first sale", () -> !subscription.next().events().isEmpty());
        InputStream eventStream = https("GET /v1/subscribe?after=1", doomed, "", BodyHandlers.ofInputStream())
                .body();

        // A secret pasted into the file by mistake must neither block the revocation nor reach the log.
        String pasted = Token.newSecret();
        Files.writeString(secrets().tokens().path(), pasted + "\n", StandardOpenOption.APPEND);
        CommandRun.of(
                        "token",
                        "revoke",
                        "doomed",
                        "--tokens",
                        secrets().tokens().path().toString())
                .succeeded();
        await("the revocation", () -> statusOf("GET /v1/status", doomed) == 401);
        committed(client().append(sale("SECRET", "ada")));

        assertThat(kindOf(client.append(sale("A2", "ada")))).isEqualTo(Invalid.Kind.UNAUTHENTICATED);
        assertThatThrownBy(() -> await("the end of the subscription", () -> {
                    assertThat(subscription.next().events()).isEmpty();
                    return false;
                }))
                .isInstanceOf(InvalidRequestException.class);
        assertThat(CompletableFuture.supplyAsync(() -> restOf(eventStream)))
                .succeedsWithin(PATIENCE)
                .asString()
                .doesNotContain("SECRET");
        assertThat(client().count(SALES)).isEqualTo(2);

        String admin = secrets().secret(Grant.ADMIN);
        assertThat(first().output())
                .contains("They grant nothing")
                .doesNotContain(doomed, pasted, admin, "PRIVATE KEY");
        assertThat(Files.readString(secrets().tokens().path())).doesNotContain(admin);
        assertThat(Files.readString(cluster.dir().resolve("cluster.json"))).doesNotContain(admin);
    }

    @Test
    void aReadThatWaitedIsNotAnsweredWithWhatWasWrittenAfterItsTokenWasRevoked() throws IOException {
        startSecure(1);
        String doomed = addToken("doomed", "read");
        NodeHandle node = closedAfterwards(NodeHandle.open(
                closedAfterwards(ClientRuntime.start(1)), first().spec().grpc(), showing(doomed)));
        Consistency later = Consistency.atLeast(Position.of(1));
        Read read = new Read(List.of(Selection.events(SALES)), later);
        var store = StoreGrpc.newFutureStub(channel(doomed)).withDeadlineAfter(PATIENCE);
        List<Future<?>> waiting = List.of(
                node.read(read, PATIENCE), node.lookUp("order", later, PATIENCE), store.read(ToWire.read(read)));
        // Each follows those on its connection.
        Read now = Read.of(Selection.events(SALES));
        assertThat(List.<Future<?>>of(node.read(now, PATIENCE), store.read(ToWire.read(now))))
                .allSatisfy(answer -> assertThat(answer).succeedsWithin(PATIENCE));

        secrets().tokens().revoke("doomed");
        await("the revocation", () -> statusOf("GET /v1/status", doomed) == 401);
        committed(client().append(sale("A1", "ada").withKey("order")));

        assertThat(waiting)
                .allSatisfy(answer -> assertThat(answer)
                        .failsWithin(PATIENCE)
                        .withThrowableOfType(ExecutionException.class)
                        .withMessageContaining("token"));
    }

    @Test
    void aClientThatHoldsTheSuccessorNoticesNothingAndALesserGrantAppliesToAnOpenStream() throws IOException {
        startSecure(1);
        String old = addToken("old", "append");
        var current = new AtomicReference<>(old);
        KestrelClient client = clientWith(current::get);
        committed(client.append(sale("A1", "ada")));
        Subscription subscription = client.subscribe(SALES, Position.of(0));
        await("the first sale", () -> !subscription.next().events().isEmpty());

        current.set(addToken("new", "append"));
        secrets().tokens().revoke("old");
        await("the revocation", () -> statusOf("GET /v1/status", old) == 401);
        committed(client.append(sale("A2", "ada")));
        await("the second sale", () -> !subscription.next().events().isEmpty());

        Path file = secrets().tokens().path();
        Files.writeString(file, Files.readString(file).replace("new append", "new read"));
        await("the lesser grant", () -> statusOf("POST /v1/append", current.get()) == 403);
        assertThat(kindOf(client.append(sale("A3", "ada")))).isEqualTo(Invalid.Kind.FORBIDDEN);
        assertThat(client.count(SALES)).isEqualTo(2);
    }

    private int codeOf(String route, @Nullable String token) {
        var response = https(route, token, "", BodyHandlers.ofInputStream());
        closedAfterwards(response.body());
        return response.statusCode();
    }

    /** Sends an empty message, and waits for the first answer or the end. */
    private static Status.Code call(ManagedChannel channel, String name) {
        MethodDescriptor.Marshaller<Empty> anything = ProtoUtils.marshaller(Empty.getDefaultInstance());
        var method = MethodDescriptor.newBuilder(anything, anything)
                .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
                .setFullMethodName(name)
                .build();
        // A subscription in UmaDB's protocol says nothing while there are no events.
        Duration limit = name.equals("umadb.v1.DCB/Subscribe") ? Duration.ofSeconds(4) : PATIENCE;
        Throwable failure = catchThrowable(() -> assertThat(ClientCalls.blockingServerStreamingCall(
                                channel,
                                method,
                                CallOptions.DEFAULT.withDeadlineAfter(limit),
                                Empty.getDefaultInstance())
                        .hasNext())
                .isTrue());
        return failure == null ? Status.Code.OK : Status.fromThrowable(failure).getCode();
    }

    private static String restOf(InputStream stream) {
        var text = new StringBuilder();
        try (stream) {
            for (int next = stream.read(); next >= 0; next = stream.read()) text.append((char) next);
        } catch (IOException _) {
            // The node cuts the stream short, so that it cannot be taken for whole.
        }
        return text.toString();
    }

    private static Invalid.Kind kindOf(AppendResult result) {
        assertThat(result).isInstanceOf(Invalid.class);
        return ((Invalid) result).kind();
    }
}
