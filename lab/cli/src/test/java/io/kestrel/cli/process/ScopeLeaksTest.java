package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a token with limited types is told, where the answer rests on other types too. */
class ScopeLeaksTest extends SecureProcessTest {
    @Test
    void aCheckOfARuleCountsAndQuotesOnlyTheTagsOfItsTypes() {
        String secret = startWithAMailer();
        for (int append = 0; append < 60; append++) {
            String prefix = "card:4111-" + append + "-";
            committed(client().append(Append.of(IntStream.range(0, 1000)
                    .mapToObj(i -> Event.of("Paid", prefix + i))
                    .toList())));
        }
        committed(client().append(Append.of(Event.of("MailSent", "card:9"))));

        String answer = https(
                        "POST /v1/admin/check-rule?timeoutMillis=60000",
                        secret,
                        "{\"tagPrefix\":\"card:\",\"taken\":[\"MailSent\"],\"atMost\":0}",
                        HttpResponse.BodyHandlers.ofString())
                .body();

        assertThat(answer).contains("card:9", "\"checked\":1,").doesNotContain("card:4111");
    }

    @Test
    void aDeclinedShowsNoBalanceOfOtherTypes() {
        String secret = startWithAMailer();
        client().admin().setRule(Rule.onPrefix("contacts", "fan:", 2, "MailSent", "DebtChased"));
        committed(client().append(Append.of(Event.of("DebtChased", "fan:ada"), Event.of("DebtChased", "fan:ada"))));
        KestrelClient mailer = clientWith(() -> secret);
        Append mail = Append.of(Event.of("MailSent", "fan:ada"));

        for (Append sent : new Append[] {mail, mail.withKey("mail"), mail.withKey("mail")})
            assertThat(((AppendResult.Declined) mailer.append(sent)).reason())
                    .isEqualTo(new AppendResult.BrokenRule("contacts", AppendResult.Declined.HIDDEN_TAG, 0, 2));
    }

    @Test
    void aDecisionCanBeRepeatedByAnotherTokenThatOnlyAppendsItsEvents() {
        String first = startWithAMailer();
        String successor = addToken(
                "successor", "append", "--append-types", "Mail*", "--read-types", "MailSent", "--own-keys", "mail*");
        Fact<Long> sent = Fact.count(Query.ofTypes("MailSent"));
        Decision<String> next = Decision.given(sent)
                .<String>then(
                        facts -> Verdict.append(Event.of("MailSent"), Event.of("MailNumbered", "n:" + facts.get(sent))))
                .withKey("mail");
        assertThat(clientWith(() -> first).decide(next)).isInstanceOf(Outcome.Accepted.class);

        assertThat(clientWith(() -> successor).decide(next)).isInstanceOf(Outcome.Accepted.class);
        assertThat(client().count(Query.ALL)).isEqualTo(2);
    }

    @Test
    void onlyItsOwnersCanUseUpAReservedKeyButAnyTokenCanResend() {
        String ofTheMailer = startWithAMailer();
        String ofTheShop = addToken("shop", "append", "--own-keys", "order-*");
        String ofItsSuccessor = addToken("shop-2", "append");
        KestrelClient mailer = clientWith(() -> ofTheMailer);
        Append mail = Append.of(Event.of("MailSent")).withKey("order-17");

        assertThat(List.of(
                        mailer.abandon("order-17"), mailer.append(mail), mailer.append(mail.notAfter(Instant.EPOCH))))
                .allMatch(answer -> answer instanceof AppendResult.Invalid invalid
                        && invalid.kind() == AppendResult.Invalid.Kind.FORBIDDEN);
        assertThat(mailer.abandon("mail-17")).isInstanceOf(AppendResult.Declined.class);
        Append order = sale("A1", "ada").withKey("order-17");
        committed(clientWith(() -> ofTheShop).append(order));
        assertThat(committed(clientWith(() -> ofItsSuccessor).append(order)).duplicate())
                .isTrue();
    }

    @Test
    void aWriterIsNotToldThatAnAppendWithAnothersKeyWouldCommit() {
        String ofTheMailer = startWithAMailer();
        String ofTheShop = addToken("shop", "append", "--own-keys", "order-*");
        String ofAReader = addToken("desk", "read");

        assertThat(explainAMail(ofTheMailer)).contains("is reserved for other tokens");
        for (String token : List.of(ofTheShop, ofAReader))
            assertThat(explainAMail(token)).contains("\"wouldBe\":\"committed\"");
        committed(clientWith(() -> ofTheShop)
                .append(Append.of(Event.of("MailSent")).withKey("order-17")));
        assertThat(explainAMail(ofTheMailer)).contains("\"wouldBe\":\"duplicate\"");
    }

    private String explainAMail(String token) {
        return https(
                        "POST /v1/explain?timeoutMillis=60000",
                        token,
                        "{\"events\":[{\"type\":\"MailSent\"}],\"key\":\"order-17\"}",
                        HttpResponse.BodyHandlers.ofString())
                .body();
    }

    @Test
    void aGuessedLimitShowsNoBalanceOfOtherTypesButAResendWithANewTokenGetsItsOwn() {
        String ofTheMailer = startWithAMailer();
        String ofAShop = addToken("shop", "append", "--read-types", "Debt*");
        Event chased = Event.of("DebtChased", "fan:ada");
        committed(client().append(Append.of(chased, chased, chased, chased, Event.of("DebtPaid", "fan:ada"))));
        Append chase = Append.of(chased)
                .within(Limit.atMost(1, ofAda("DebtChased")).less(ofAda("DebtPaid")))
                .withKey("chase-5");
        var first = (AppendResult.Declined) client().append(chase);
        committed(client().append(Append.of(chased)));

        AppendResult guessed = clientWith(() -> ofTheMailer)
                .append(Append.of(Event.of("MailSent", "fan:ada"))
                        .within(Limit.atMost(1, ofAda("MailSent")))
                        .withKey("chase-5"));

        assertThat(first.reason()).isEqualTo(new AppendResult.BrokenLimit(0, "fan:ada", 3, 1));
        assertThat(((AppendResult.Declined) guessed).reason())
                .isEqualTo(new AppendResult.BrokenLimit(0, "fan:ada", 0, 1));
        assertThat(clientWith(() -> ofAShop).append(chase)).isEqualTo(first.asDuplicate());
    }

    private static Query ofAda(String type) {
        return Query.of(new Query.Item(List.of(type), List.of("fan:ada")));
    }

    @Test
    void aKeyThatNobodyHasReservedIsSafeFromAnotherService() {
        String ofTheMailer = startWithAMailer();
        KestrelClient mailer = clientWith(() -> ofTheMailer);
        Append mail = Append.of(Event.of("MailSent"));

        for (String key : List.of("order-17", Keys.next() + "/pay", "dcb:order-17", "\n" + Keys.next())) {
            List<AppendResult> answers = new ArrayList<>(List.of(
                    mailer.abandon(key),
                    mailer.append(mail.withKey(key)),
                    mailer.append(mail.withKey(key).notAfter(Instant.EPOCH))));
            answers.addAll(mailer.append(new Group(Condition.NONE, List.of(mail, mail.withKey(key)))));
            assertThat(answers)
                    .as(key)
                    .allMatch(answer -> answer instanceof AppendResult.Invalid invalid
                            && invalid.kind() == AppendResult.Invalid.Kind.FORBIDDEN
                            && invalid.message().contains("--own-keys"));
        }
        for (String route : List.of("POST /v1/append", "POST /v1/explain"))
            assertThat(post(route, ofTheMailer, "{'events':[{'type':'MailSent'}],'key':'order-17'}"))
                    .contains("--own-keys");
        assertThat(post("POST /v1/abandon", ofTheMailer, "{'key':'order-17'}")).contains("--own-keys");

        Append order = sale("A1", "ada").withKey("order-17");
        assertThat(committed(client().append(order)).first().value()).isEqualTo(1);
    }

    @Test
    void aScopedWriterIsFirstWithUuidsDerivedKeysAndItsOwnAndResendsAnyUsedKey() {
        String ofTheMailer = startWithAMailer();
        KestrelClient mailer = clientWith(() -> ofTheMailer);
        Append mail = Append.of(Event.of("MailSent"));
        committed(client().append(mail.withKey("chosen-before-the-scope")));

        for (String key : List.of(Keys.next(), Keys.next().toUpperCase(Locale.ROOT), "mail-17"))
            committed(mailer.append(mail.withKey(key)));
        assertThat(mailer.abandon(Keys.next())).isInstanceOf(AppendResult.Declined.class);
        assertThat(committed(mailer.append(mail.withKey("chosen-before-the-scope")))
                        .duplicate())
                .isTrue();

        String identified = "{'events':[{'type':'MailSent','id':'" + Keys.next() + "'}]}";
        for (String body : List.of(identified, identified, "{'events':[{'type':'MailSent'}]}"))
            assertThat(post("POST /dcb/append", ofTheMailer, body)).contains("\"appendConditionFailed\":false");
        var overUmaDb = Uma.AppendRequest.newBuilder()
                .addEvents(Uma.Event.newBuilder().setEventType("MailSent").setUuid(Keys.next()))
                .build();
        var umaDb = DCBGrpc.newBlockingStub(channel(ofTheMailer));
        assertThat(umaDb.append(overUmaDb)).isEqualTo(umaDb.append(overUmaDb));

        assertThat(client().count(Query.ALL)).isEqualTo(7);
    }

    private String post(String route, String token, String json) {
        return https(route, token, json.replace('\'', '"'), HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private String startWithAMailer() {
        startSecure(1);
        return addToken(
                "mailer", "rules", "--append-types", "Mail*", "--read-types", "MailSent", "--own-keys", "mail*");
    }
}
