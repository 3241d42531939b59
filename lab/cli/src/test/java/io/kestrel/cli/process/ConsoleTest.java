package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Member;
import io.kestrel.model.Nack;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.model.Rule;
import io.kestrel.views.View;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.sqlite.SQLiteDataSource;

/** The console in a real browser. It leaves screenshots in {@code target/}. */
class ConsoleTest extends SecureProcessTest {
    private static final String POSITIONS = "#events td:first-child";

    @Test
    void aFollowersConsoleShowsTheWholeClusterAndWhatBefallsIt() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(3);
        LocalNode serving = cluster.followers().getFirst();
        browser.open("http://" + serving.spec().http());
        browser.awaitText("#health", "healthy");
        browser.awaitText("#members tr", "(?s)" + cluster.leader().id() + ".*leader");

        Buyers buyers = startBuyers();
        for (String chart : List.of("#appends", "#latency", "#conflicts"))
            browser.awaitText(chart + " .legend b", "[1-9]");
        assertThat(browser.texts(".plot .curve")).isNotEmpty();
        KestrelClient client = client();
        await("a contested tag to show", () -> {
            Stream.of("ada", "bo", "cy").forEach(fan -> client.append(sale("front-row", fan)));
            return browser.texts("#hottest").getFirst().contains("seat:front-row");
        });
        browser.saveScreenshot("console-busy");
        buyers.close();

        LocalNode victim = cluster.allBut(serving).getFirst();
        victim.kill();
        browser.awaitText("#members tr", "(?s)" + victim.id() + ".*does not answer");
        browser.awaitText("#health", "1 of 3");
        victim.start();
        browser.awaitText("#health", "healthy");
        assertThat(browser.errors()).isEmpty();

        serving.kill();
        browser.awaitText("#health", "this node does not answer");
    }

    @Test
    void aDeadReadReplicaIsNotHealthyEvenOnAPageThatNeverSawIt() {
        Browser browser = closedAfterwards(new Browser());
        start(options(1).replicas(1));
        LocalNode voter = cluster.leader();
        voter.await("counting it", status -> status.details().toString().contains("replicasLately=1"));
        browser.open("http://" + voter.spec().http());
        browser.awaitText("#health", "healthy");
        browser.open("about:blank");

        cluster.replicas().getFirst().kill();
        voter.await("missing it", status -> status.details().toString().contains("replicas=0"));

        browser.open("http://" + voter.spec().http());
        browser.awaitText("#health", "1 read replica gone");
        cluster.replicas().getFirst().start();
        browser.awaitText("#health", "healthy");
    }

    @Test
    void aSpareHasARowAndIsMissedOnlyIfItDies() {
        Browser browser = closedAfterwards(new Browser());
        start(options(3).spares(1));
        LocalNode spare = cluster.node("s4");
        browser.open("http://" + cluster.node("n1").spec().http());
        browser.awaitText("#members tr", "(?s)s4.*spare.*ready");
        browser.awaitText("#facts div", "(?si)Spares ready.*1 of 1");

        spare.kill();
        browser.awaitText("#members tr", "(?s)s4.*spare.*silent");
        browser.awaitText("#health", "1 of 4 nodes in trouble");

        spare.start();
        kestrel("member", "replace", "n3", "s4", spare.spec().peer()).succeeded();
        browser.awaitText("#members tr", "(?s)s4.*(follower|leader).*ready");
        browser.awaitText("#health", "healthy");
    }

    @Test
    void aDeadReadReplicaKeepsItsRowWhoeverJoinsAndALiveOneWithoutAMajority() {
        Browser browser = closedAfterwards(new Browser());
        cluster = closedAfterwards(LocalCluster.prepare(options(3).replicas(2)));
        LocalNode voter = cluster.node("n1");
        cluster.voters().forEach(LocalNode::start);
        cluster.found();
        cluster.node("r4").start();
        await("a voter that knows r4", () -> Files.exists(voter.dataDir().resolve("known-replicas")));
        cluster.node("r4").kill();
        cluster.node("r5").start();
        voter.restart();
        voter.awaitReady();

        browser.open("http://" + voter.spec().http());
        browser.awaitText("#members tr", "(?s)r5.*replica.*ready");
        browser.awaitText("#health", "1 read replica gone");
        browser.awaitText("#members tr", "(?s)r4.*does not answer");

        Stream.of("n2", "n3").forEach(id -> cluster.node(id).kill());
        voter.await("listing no replica", status -> status.members().stream().allMatch(Member::voter));
        browser.open("about:blank");
        browser.open("http://" + voter.spec().http());
        browser.awaitText("#health", "no leader");
        browser.awaitText("#members tr", "(?s)r5.*\\breplica\\b");
        browser.awaitText("#members tr", "(?s)r4.*does not answer");
    }

    @Test
    void aViewShowsItsLagAndWhyItHasStopped() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(3);
        KestrelClient client = client();
        var database = new SQLiteDataSource();
        database.setUrl("jdbc:sqlite:" + dir.resolve("views.db"));
        closedAfterwards(View.named("sales", Query.ALL).onEvent((_, _) -> {}).start(client, database));
        closedAfterwards(View.named("seat-map", Query.ALL)
                .onEvent((event, _) -> event.tagValue("<b>row:"))
                .start(client, database));
        Stream.of("A1", "A2", "A3").forEach(seat -> client.append(sale(seat, "ada")));

        browser.open("http://" + cluster.followers().getFirst().spec().http());
        browser.awaitText("#views tr", "sales.v1\\t3\\t0\\t0\\t1\\t0\\tlive");
        browser.awaitText("#views tr", "seat-map.v1\\t0\\t3\\t.*stopped The event at position 1 .*<b>row:");
        browser.awaitText("#health", "1 view in trouble");
        browser.saveScreenshot("console-views");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void eachConsumerShowsItsLagAndWhyAMessageIsParked() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        parkAMessage();

        browser.open("http://" + cluster.leader().spec().http());
        browser.awaitText("#consumers tr", "(?s)mail\\t1\\t2\\t.*\\t1\\s+1: <b>no address");
        browser.awaitText("#health", "1 parked message");

        Stream.of("A4", "A5").forEach(seat -> client().append(sale(seat, "ada")));
        await("all to be parked", () -> {
            List<Receipt> receipts = client().consumers().receive("mail", 9, Duration.ofMillis(200)).stream()
                    .map(ConsumerMessage::receipt)
                    .toList();
            client().consumers().nack("mail", receipts, Nack.failed("no address", Duration.ZERO));
            return browser.texts("#consumers tr").getFirst().contains("and 2 more");
        });
        assertThat(browser.errors()).isEmpty();
    }

    /** An election is a short spell of this, which the page's polls meet only by chance. */
    @Test
    void withNoLeaderThePageKeepsItsCardsAndAsksForNothingThatFails() {
        Browser browser = closedAfterwards(new Browser());
        start(3);
        parkAMessage();
        client().admin().setRule(Rule.onTag("unused", "code:LATE", 500, "SeatSold"));
        LocalNode serving = cluster.followers().getFirst();
        browser.open("http://" + serving.spec().http());
        browser.awaitText("#consumers tr", "no address");
        browser.awaitText("#rules tr", "unused");

        cluster.allBut(serving).forEach(LocalNode::kill);

        browser.awaitText("#health", "no leader");
        browser.awaitAnswers("v1/top", 5);
        assertThat(browser.errors()).isEmpty();
        browser.awaitText("#consumers tr", "no address");
        browser.awaitText("#rules tr", "unused");
    }

    private void parkAMessage() {
        KestrelClient client = client();
        client.consumers().put(ConsumerDefinition.of("mail", Query.ALL).maxAttempts(1));
        Stream.of("A1", "A2", "A3").forEach(seat -> client.append(sale(seat, "ada")));
        Receipt first = client.consumers()
                .receive("mail", 1, Duration.ofMinutes(1))
                .getFirst()
                .receipt();
        client.consumers().nack("mail", List.of(first), Nack.failed("<b>no address", Duration.ZERO));
    }

    @Test
    void eachRuleShowsItsRefusalsAndItsFullestTags() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(3);
        KestrelClient client = client();
        client.admin()
                .setRule(Rule.onPrefix("six-a-fan", "fan:", 6, "SeatHeld", "SeatSold")
                        .less("SeatReleased", "SeatRefunded"));
        client.admin().setRule(Rule.onTag("early-birds", "code:EARLY", 10_000, "SeatSold"));
        client.admin().setRule(Rule.onTag("unused", "code:LATE", 500, "SeatSold"));
        browser.open("http://" + cluster.followers().getFirst().spec().http());
        browser.awaitText("#rules tr", "(?s)unused.*code:LATE.*500");

        var fans = new AtomicInteger();
        Pattern refusing = Pattern.compile("(?s)six-a-fan.*fan:\\*.*\\t6\\t[1-9][0-9.,]*\\t[1-9].*fan:tout.*6");
        await("the refusals and the full tag to show", () -> {
            client.append(Append.of(Event.of("SeatSold", "fan:tout")));
            client.append(Append.of(Event.of("SeatSold", "fan:" + fans.incrementAndGet() / 4, "code:EARLY")));
            return browser.texts("#rules tr").stream().anyMatch(refusing.asPredicate());
        });
        browser.awaitText("#rules tr", "(?s)early-birds.*code:EARLY.*10,000.*code:EARLY");
        browser.saveScreenshot("console-rules");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void eventsCanBeSearchedPagedAndFollowedAndAreNeverTakenForMarkup() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        KestrelClient client = client();
        for (int seat = 1; seat <= 30; seat++)
            committed(client.append(sale("A" + seat, seat % 10 == 0 ? "ada" : "bo")));
        browser.open("http://" + cluster.leader().spec().http());
        browser.click("#to-events");
        awaitPositions(
                browser,
                IntStream.iterate(30, position -> position - 1).limit(25).toArray());
        browser.click("#older");
        awaitPositions(browser, 5, 4, 3, 2, 1);

        browser.enter("#query", "fan:ada,,");
        browser.awaitText("#found", "A name is missing");
        browser.enter("#query", "type=SeatSold, fan:ada | tag=seat:A1");
        awaitPositions(browser, 30, 20, 10, 1);

        browser.click("#live");
        String markup = "<img src=x onerror=alert(1)>,\"|</td><script>alert(2)</script>";
        committed(client.append(sale("B1", "cy")));
        committed(
                client.append(Append.of(Event.of("SeatSold", "fan:ada", markup).withData(Data.of(markup)))));
        awaitPositions(browser, 32, 30, 20, 10, 1);
        browser.click("#live");
        browser.click("#events a[title^='<img']");
        awaitPositions(browser, 32);
        browser.click("#events summary");
        browser.awaitText("#events pre", "onerror");
        browser.saveScreenshot("console-events");

        assertThat(browser.texts("#events summary")).containsExactly(markup);
        assertThat(browser.texts("main img, main script")).isEmpty();

        committed(client.append(Append.of(Event.of("VenueOpened", "venue:Paris, Texas"))));
        browser.enter("#query", "venue:Paris, Texas");
        awaitPositions(browser, 33);
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aLockedNodeShowsNothingUntilItIsGivenAToken() {
        Browser browser = closedAfterwards(new Browser());
        startSecure(1);
        committed(clientWith(() -> secrets().secret(Grant.APPEND)).append(sale("A1", "ada")));
        browser.open("https://" + first().spec().http() + "/#/events");
        browser.awaitText("#health", "needs a token");
        browser.enter("#token", "a-guess");
        browser.awaitText("#found", "does not grant read");
        assertThat(browser.texts("#members tr, #events tr")).isEmpty();

        browser.enter("#token", secrets().secret(Grant.READ));
        browser.awaitText("#health", "healthy");
        awaitPositions(browser, 1);
    }

    private static void awaitPositions(Browser browser, int... positions) {
        browser.awaitTexts(
                POSITIONS, IntStream.of(positions).mapToObj(Integer::toString).toArray(String[]::new));
    }
}
