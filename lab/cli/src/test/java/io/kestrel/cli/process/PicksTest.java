package io.kestrel.cli.process;

import static io.kestrel.cli.process.RulesTest.assertHas;
import static io.kestrel.cli.process.RulesTest.expect;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.NoneFits;
import io.kestrel.model.AppendResult.StaleReceipt;
import io.kestrel.model.AppendResult.UnusablePool;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.model.Rule;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pools and picks on real nodes: through each protocol, at their largest, and across a failover, a restore and an import. */
class PicksTest extends RealProcessTest {
    private static final Rule ONE_A_SEAT =
            Rule.onPrefix("one-a-seat", "seat:", 1, "SeatHeld").less("SeatReleased");
    private static final String HOLD = "'events':[{'type':'SeatHeld','tags':['fan:ada'],'perPicked':true}]";

    @Test
    void everyNodeTakesPoolsAndPicksOverHttp() {
        start(options(3).replicas(1));
        LocalNode replica = cluster.replicas().getFirst();
        client().admin().setRule(ONE_A_SEAT);
        assertHas(pick(412, replica, 2, "early"), "{'error':'declined','pool':'gig','problem':'unknown_pool'}");

        String rows = "'rows':[['seat:A1','seat:A2','seat:A3'],['seat:B1','seat:B2']]";
        expect(200, replica, "PUT /v1/pools/gig", "{'rule':'one-a-seat'," + rows + "}");
        assertHas(pick(200, replica, 2, "first"), "{'first':1,'last':2,'picked':['seat:A1','seat:A2']}");
        assertHas(pick(200, cluster.leader(), 2, "second"), "{'picked':['seat:B1','seat:B2']}");
        assertHas(pick(412, replica, 4, "four"), "{'pool':'gig','problem':'rows_too_short'}");
        assertHas(pick(412, cluster.followers().getFirst(), 2, "late"), "{'noneFits':true,'position':4}");
        for (LocalNode node : cluster.nodes())
            assertHas(expect(200, node, "GET /v1/pools/gig", ""), "{'name':'gig','rule':'one-a-seat'," + rows + "}");

        committed(client().append(Append.of(Event.of("SeatReleased", "seat:A2"))));
        assertHas(pick(412, replica, 2, "late"), "{'noneFits':true,'position':4,'duplicate':true}");
        assertHas(pick(412, replica, 2, "early"), "{'problem':'unknown_pool','duplicate':true}");
        assertHas(pick(200, replica, 2, "again"), "{'picked':['seat:A2','seat:A3']}");

        expect(200, replica, "DELETE /v1/pools/gig", "");
        expect(404, cluster.leader(), "GET /v1/pools/gig", "");
        for (LocalNode node : cluster.nodes())
            assertHas(pick(200, node, 2, "first"), "{'first':1,'duplicate':true,'picked':['seat:A1','seat:A2']}");
        pick(422, replica, 1, "first");
        String asItCommitted =
                "{'type':'SeatHeld','tags':['fan:ada','seat:A1']},{'type':'SeatHeld','tags':['fan:ada','seat:A2']}";
        expect(422, replica, "POST /v1/append", "{'events':[" + asItCommitted + "],'key':'first'}");

        String one = "'pick':{'pools':['gig'],'count':1}";
        assertHas(expect(400, replica, "POST /v1/append", "{" + HOLD + "}"), "{'field':'events[0].perPicked'}");
        assertHas(
                expect(400, replica, "POST /v1/append", "{'events':[{'type':'A'}]," + one + "}"), "{'field':'events'}");
        assertHas(expect(400, replica, "POST /v1/explain", "{" + HOLD + "," + one + "}"), "{'field':'pick'}");
        expect(400, replica, "POST /dcb/append", "{" + HOLD + "}");
        expect(400, replica, "POST /v1/group", "{'members':[{'events':[{'type':'A'}]},{" + HOLD + "," + one + "}]}");
        assertHas(
                expect(400, replica, "PUT /v1/pools/gig", "{'rule':'r','rows':[['a'],['b','a']]}"),
                "{'field':'rows[1]'}");
        assertThat(logOfEveryNode()).hasSize(7);
    }

    @Test
    void aCrowdFillsAHallThroughAFailoverAndNoSeatSellsTwice() {
        start(3);
        KestrelClient client = client();
        client.admin().setRule(ONE_A_SEAT);
        client.admin().setPool(hall("gig", 20, 10, "seat:"));
        LocalNode leader = cluster.leader();

        List<CompletableFuture<AppendResult>> calls = new ArrayList<>();
        for (int fan = 0; fan < 150; fan++) {
            if (fan == 50) {
                calls.getFirst().join();
                leader.kill();
            }
            calls.add(client.async().append(hold("fan:" + fan, 2, "gig")));
        }

        List<AppendResult> answers = calls.stream().map(CompletableFuture::join).toList();
        assertThat(answers.stream()
                        .flatMap(answer -> answer instanceof Committed sale ? sale.picked().stream() : Stream.of()))
                .containsExactlyInAnyOrderElementsOf(hall("gig", 20, 10, "seat:").rows().stream()
                        .flatMap(List::stream)
                        .toList());
        assertThat(answers)
                .filteredOn(answer -> !(answer instanceof Committed))
                .hasSize(50)
                .allMatch(answer -> answer instanceof Declined no
                        && no.reason() instanceof NoneFits
                        && no.position().value() == 200);
    }

    @Test
    void aPickAcknowledgesItsMessageOnlyIfItCommits() {
        start(1);
        KestrelClient client = client();
        client.admin().setRule(ONE_A_SEAT);
        client.admin().setPool(hall("gig", 1, 3, "seat:"));
        client.consumers()
                .put(ConsumerDefinition.of("wishes", Query.ofTypes("Wished")).ackWithin(Duration.ofHours(1)));
        committed(client.append(Append.of(Event.of("Wished"))));
        List<ConsumerMessage> messages = new ArrayList<>();
        await("the wish", () -> messages.addAll(client.consumers().receive("wishes", 1, Duration.ofSeconds(1))));
        Receipt receipt = messages.getFirst().receipt();

        assertThat(client.append(hold("fan:ada", 4, "gig").acknowledging(receipt)))
                .isInstanceOfSatisfying(
                        Declined.class, no -> assertThat(no.reason()).isInstanceOf(UnusablePool.class));
        Append granted = hold("fan:ada", 2, "gig").acknowledging(receipt);
        for (int copy = 0; copy < 2; copy++)
            assertThat(committed(client.append(granted)).picked()).containsExactly("seat:0-0", "seat:0-1");

        // A stale receipt takes no seat, and leaves the key open, whether or not anything fits.
        for (int count : List.of(2, 1))
            assertThat(client.append(hold("fan:bo", count, "gig").withKey("bo").acknowledging(receipt)))
                    .isInstanceOfSatisfying(
                            Declined.class, no -> assertThat(no.reason()).isEqualTo(new StaleReceipt("wishes")));
        assertThat(committed(client.append(hold("fan:bo", 1, "gig").withKey("bo")))
                        .picked())
                .containsExactly("seat:0-2");
    }

    @Test
    void theLargestPoolServesTheLargestPick() {
        start(3);
        KestrelClient client = client();
        client.admin().setRule(ONE_A_SEAT);
        Pool largest = hall("stadium", 25, 8000, "seat:" + "x".repeat(28));
        client.admin().setPool(largest);
        assertThat(client.admin().pool("stadium")).contains(largest);

        Append most = hold("fan:ada", 7900, "stadium");
        Committed first = committed(client.append(most));
        assertThat(first.picked()).isEqualTo(largest.rows().getFirst().subList(0, 7900));
        assertThat(committed(client.append(most)).picked()).isEqualTo(first.picked());
        assertThat(committed(client.append(hold("fan:bo", 101, "stadium"))).picked())
                .isEqualTo(largest.rows().get(1).subList(0, 101));

        // As for a floor with no neighbours.
        Pool mostRows = hall("stadium", PoolLimits.TAGS, 1, "seat:");
        client.admin().setPool(mostRows);
        assertThat(client.admin().pool("stadium")).contains(mostRows);

        Pool small = hall("stadium", 1, 2, "seat:");
        client.admin().setPool(small);
        assertThat(client.admin().pool("stadium")).contains(small);
        assertThat(committed(client.append(hold("fan:cy", 2, "stadium"))).picked())
                .isEqualTo(small.rows().getFirst());
    }

    /** Together these would take half of its heap. */
    @Test
    void aSmallNodeServesMorePoolsThanItCanHold() {
        start(options(1).customise(spec -> spec.plusJvmFlags("-Xmx96m", "-XX:+ExitOnOutOfMemoryError")));
        KestrelClient client = client();
        client.admin().setRule(ONE_A_SEAT);
        int shows = 16;
        for (int show = 0; show < shows; show++)
            client.admin().setPool(hall("gig" + show, 600, 50, "seat:" + show + "/"));

        for (int seat = 0; seat < 2; seat++) {
            for (int show = 0; show < shows; show++)
                assertThat(committed(client.append(hold("fan:ada", 1, "gig" + show)))
                                .picked())
                        .containsExactly("seat:" + show + "/0-" + seat);
        }
        assertThatThrownBy(() ->
                        client.withTimeout(Duration.ofSeconds(3)).admin().setPool(hall("huge", 4000, 50, "seat:")))
                .isInstanceOf(UnavailableException.class);
        committed(client.append(hold("fan:ada", 1, "gig0")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"import", "restore"})
    void poolsAndWhatWasPickedComeBack(String way) throws IOException {
        start(1);
        KestrelClient old = client();
        old.admin().setRule(ONE_A_SEAT);
        old.admin().setPool(hall("gone", 1, 2, "seat:gone/"));
        old.admin().setPool(hall("gig", 1, 1, "seat:"));
        old.admin().setPool(hall("gig", 3000, 3, "seat:"));
        Append held = hold("fan:ada", 2, "gone", "gig")
                .followedBy(FollowUp.after(
                        Duration.ofHours(1), Event.of("SeatReleased", "fan:ada").forEachPicked()));
        Append late = hold("fan:bo", 2, "gone");
        Append tooMany = hold("fan:bo", 4, "gig");
        Committed picked = committed(old.append(held));
        committed(old.append(hold("fan:cy", 2, "gig")));
        assertThat(old.append(late)).isEqualTo(new Declined(new NoneFits(), Position.of(4), false));
        old.append(tooMany);
        old.admin().removePool("gone");

        String exported = kestrel("read", "--export").succeeded().out();
        assertThat(exported)
                .contains("\"picked\":{\"pools\":[\"gone\",\"gig\"],\"tags\":[\"seat:gone/0-0\",\"seat:gone/0-1\"]}");
        Path source = dir.resolve("source");
        if (way.equals("import")) Files.writeString(source, exported);
        else kestrel("backup", source.toString()).succeeded();
        cluster.killAllAndLoseSeals();
        Path again = dir.resolve("again");
        CommandRun.of(way, source.toString(), "--dir", again.toString(), "--base-port", "0")
                .succeeded();
        start(ClusterOptions.in(again).light());

        KestrelClient client = client();
        assertThat(client.admin().pool("gone")).isEmpty();
        assertThat(client.admin().pool("gig")).contains(hall("gig", 3000, 3, "seat:"));
        assertThat(client.append(held)).isEqualTo(new Committed(Position.of(1), Position.of(2), true, picked.picked()));
        assertThat(client.append(late)).isEqualTo(new Declined(new NoneFits(), Position.of(4), true));
        assertThat(client.append(tooMany))
                .isEqualTo(new Declined(
                        new UnusablePool("gig", UnusablePool.Problem.ROWS_TOO_SHORT), Position.of(4), true));
        assertThat(committed(client.append(hold("fan:di", 2, "gig"))).picked()).containsExactly("seat:1-0", "seat:1-1");
    }

    private JsonNode pick(int status, LocalNode node, int count, String key) {
        return expect(
                status,
                node,
                "POST /v1/append",
                "{%s,'pick':{'pools':['gig'],'count':%d},'key':'%s'}".formatted(HOLD, count, key));
    }

    private static Append hold(String fan, int count, String... pools) {
        return Append.of(Event.of("SeatHeld", fan).forEachPicked()).picking(Pick.of(count, pools));
    }

    private static Pool hall(String name, int rows, int seatsARow, String prefix) {
        return new Pool(
                name,
                ONE_A_SEAT.name(),
                IntStream.range(0, rows)
                        .mapToObj(row -> IntStream.range(0, seatsARow)
                                .mapToObj(seat -> prefix + row + "-" + seat)
                                .toList())
                        .toList());
    }
}
