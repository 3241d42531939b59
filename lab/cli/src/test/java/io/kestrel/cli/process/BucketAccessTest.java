package io.kestrel.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.cli.local.FreePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore with only the given environment, against stand-ins on loopback for an empty bucket and a token service. */
@SuppressWarnings("NullAway.Init")
class BucketAccessTest extends RealProcessTest {
    private record Answer(int status, String body) {}

    private static final String REACHED = "There is no archive or backup there";
    private static final String KEYS = "AWS_ACCESS_KEY_ID=OWN AWS_SECRET_ACCESS_KEY=hunter2 ";
    private static final String ROLE = "arn:aws:iam::123456789012:role/kestrel";
    private static final String WEB_IDENTITY = "AWS_WEB_IDENTITY_TOKEN_FILE=$PWD/jwt AWS_ROLE_ARN=" + ROLE;
    private static final Answer EMPTY =
            new Answer(200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
    private static final Answer GRANTED = new Answer(200, """
            <ACTIONResponse><ACTIONResult><Credentials><AccessKeyId>ROLE</AccessKeyId>
            <SecretAccessKey>hunter2</SecretAccessKey><SessionToken>hunter2</SessionToken>
            <Expiration>2999-01-01T00:00:00Z</Expiration></Credentials></ACTIONResult></ACTIONResponse>""");

    private final List<String> signatures = new CopyOnWriteArrayList<>();
    private volatile Supplier<Answer> bucket = () -> EMPTY;
    private volatile Supplier<Answer> tokenService = () -> GRANTED;
    private HttpServer server;
    private String url;

    @BeforeEach
    void serve() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", FreePorts.claim()), 0, "/", this::answer);
        server.start();
        closedAfterwards(() -> server.stop(0));
        url = "http://127.0.0.1:" + server.getAddress().getPort();
        Files.writeString(dir.resolve("jwt"), "hunter2\n");
    }

    @ParameterizedTest
    @CsvSource({
        "AWS_REGION=eu-west-1,eu-west-1",
        "AWS_DEFAULT_REGION=eu-west-2,eu-west-2",
        "AWS_PROFILE=paris,eu-west-3",
        "'',us-east-1"
    })
    void anEndpointsRegionIsFoundAsAmazonsToolsFindIt(String setting, String region) throws IOException {
        Files.writeString(dir.resolve("config"), "[profile paris]\r\nregion = eu-west-3\r\n");

        assertThat(restore(KEYS + setting)).contains(REACHED);
        assertThat(signatures).singleElement().asString().contains("/" + region + "/s3/");
    }

    @Test
    void aRoleMayComeFromAWebIdentityAProfileOrTheContainer() throws IOException {
        Files.writeString(dir.resolve("config"), """
                [profile own]
                aws_access_key_id = OWN
                aws_secret_access_key = hunter2
                [profile backups]
                source_profile = own
                role_arn = %s
                """.formatted(ROLE));

        for (String setting : List.of(
                WEB_IDENTITY, "AWS_PROFILE=backups", "AWS_CONTAINER_CREDENTIALS_FULL_URI=" + url + "/container"))
            assertThat(restore(setting)).contains(REACHED);
        assertThat(signatures).hasSize(3).allMatch(signature -> signature.contains("Credential=ROLE/"));
    }

    @ParameterizedTest
    @CsvSource({"503,SlowDown", "400,RequestTimeout", "429,TooManyRequests"})
    void aBucketThatFailsFromTheStartIsWaitedFor(int status, String code) throws IOException {
        bucket = failingAtFirst(error(status, code), EMPTY);

        assertThat(restore(KEYS)).contains("Trying again", code, REACHED);
    }

    @Test
    void soIsATokenService() throws IOException {
        tokenService = failingAtFirst(errorOfTokenService(400, "Throttling"), GRANTED);

        assertThat(restore(WEB_IDENTITY)).contains(REACHED);
    }

    @Test
    void aRequestFromAWrongClockIsSignedAgain() throws IOException {
        bucket = () -> signatures.size() <= 2 ? error(403, "RequestTimeTooSkewed") : EMPTY;

        assertThat(restore(KEYS)).contains(REACHED);
    }

    @ParameterizedTest
    @CsvSource({
        "400,AuthorizationHeaderMalformed,region",
        "400,ExpiredToken,credentials",
        "403,AccessDenied,rights",
        "404,NoSuchBucket,name"
    })
    void whatNoWaitWouldMendIsReportedAtOnce(int status, String code, String advice) throws IOException {
        bucket = () -> error(status, code);

        assertThat(restore(KEYS)).contains(status + " " + code, advice);
        assertThat(signatures).hasSize(2);
    }

    @Test
    void whyThereAreNoCredentialsIsNamed() throws IOException {
        assertThat(restore("")).contains("no credentials", "AWS_ACCESS_KEY_ID");
        tokenService = () -> errorOfTokenService(403, "AccessDenied");
        assertThat(restore(WEB_IDENTITY)).contains("AWS_ROLE_ARN", "the token service answered 403 AccessDenied");
        Files.delete(dir.resolve("jwt"));
        assertThat(restore(WEB_IDENTITY)).contains("NoSuchFile", "/jwt");
        Files.writeString(dir.resolve("config"), "\uFEFF[default]\r\naws_secret_access_key = hunter2\r\n");
        assertThat(restore("")).contains("byte order mark");
    }

    @Test
    void anEndpointAtWhichNothingListensIsNotWaitedFor() throws IOException {
        url = "http://127.0.0.1:" + FreePorts.claim();

        assertThat(restore(KEYS)).contains("Connection refused").doesNotContain("Trying again");
    }

    private String restore(String settings) throws IOException {
        try (var terminal = new Terminal(dir)) {
            terminal.export("AWS_EC2_METADATA_DISABLED", "true");
            // No name resolves, so none of the SDK's default endpoints can be reached.
            terminal.export("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=/dev/null");
            terminal.export("AWS_CONFIG_FILE", "config");
            terminal.export("AWS_SHARED_CREDENTIALS_FILE", "credentials");
            terminal.export("AWS_ENDPOINT_URL_STS", url);
            String command = "env %s kestrel restore 's3://bucket/tickets?endpoint=%s' --data restored";
            String said = terminal.start(command.formatted(settings, url))
                    .awaitEnd()
                    .endedWith(1)
                    .err();
            assertThat(said).doesNotContain("hunter2");
            return said;
        }
    }

    private void answer(HttpExchange call) throws IOException {
        try (call) {
            String request = new String(call.getRequestBody().readAllBytes(), UTF_8);
            Answer answer = switch (call.getRequestURI().getPath()) {
                case "/" -> tokenService.get();
                case "/container" ->
                    new Answer(
                            200,
                            "{\"AccessKeyId\":\"ROLE\",\"SecretAccessKey\":\"hunter2\",\"Token\":\"hunter2\",\"Expiration\":\"2099-01-01T00:00:00Z\"}");
                default -> {
                    signatures.add(call.getRequestHeaders().getFirst("Authorization"));
                    yield bucket.get();
                }
            };
            String action = request.contains("WebIdentity") ? "AssumeRoleWithWebIdentity" : "AssumeRole";
            call.sendResponseHeaders(answer.status, 0);
            call.getResponseBody().write(answer.body.replace("ACTION", action).getBytes(UTF_8));
        }
    }

    private static Supplier<Answer> failingAtFirst(Answer failure, Answer afterwards) {
        var end = new AtomicReference<Instant>();
        return () -> {
            end.compareAndSet(null, Instant.now().plus(Duration.ofSeconds(15)));
            return Instant.now().isBefore(end.get()) ? failure : afterwards;
        };
    }

    private static Answer error(int status, String code) {
        return new Answer(status, "<Error><Code>" + code + "</Code><Message>hunter2</Message></Error>");
    }

    private static Answer errorOfTokenService(int status, String code) {
        return new Answer(status, "<ErrorResponse>" + error(status, code).body + "</ErrorResponse>");
    }
}
