package io.kestrel.model;

import static io.kestrel.model.AppendResult.Invalid.Kind.MALFORMED;
import static io.kestrel.model.AppendResult.Invalid.Kind.TOO_LARGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitsTest {
    private static final Event SMALL = Event.of("A");

    @Test
    void eachLimitAdmitsItsOwnValueAndNotOneMore() {
        assertLimit(1 << 20, "events[0].data", n -> Append.of(SMALL.withData(Data.wrap(new byte[n]))));
        assertLimit(64, "events[0].tags", n -> Append.of(Event.of("A", names(n), Data.EMPTY)));
        assertLimit(1024, "events[0].type", n -> Append.of(Event.of("x".repeat(n))));
        assertLimit(1024, "key", n -> Append.of(SMALL).withKey("x".repeat(n)));
        assertLimit(10_000, "events", n -> Append.of(Collections.nCopies(n, SMALL)));
        assertLimit(
                1000,
                "condition[1000].query.items",
                n -> Append.of(SMALL).onlyIf(new Condition(Collections.nCopies(n, Clause.noneEver(Query.ALL)))));
        assertLimit(
                16_000,
                "condition[0].query.items",
                n -> Append.of(SMALL).onlyIf(Clause.noneEver(Query.of(new Query.Item(names(n), List.of())))));
        assertLimit(
                (64 << 10) - 1, "events[0].metadata", n -> Append.of(SMALL.withMetadata(Map.of("k", "x".repeat(n)))));
        assertLimit(
                (1 << 20) - 1,
                "events",
                n -> Append.of(Collections.nCopies(8, SMALL.withData(Data.wrap(new byte[n])))));
    }

    @Test
    void aGroupsLongKeysCountTowardsItsSize() {
        Event event = SMALL.withData(Data.wrap(new byte[830]));
        IntFunction<Group> withKeysOf = bytes -> new Group(
                Condition.NONE,
                IntStream.range(0, 10_000)
                        .mapToObj(member -> Append.of(event).withKey(String.format("%0" + bytes + "d", member)))
                        .toList());

        Limits.validate(withKeysOf.apply(36));
        assertThatThrownBy(() -> Limits.validate(withKeysOf.apply(1024)))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("split it");
    }

    @Test
    void anEventWithManyTagsCountsAsSeveralAgainstTheNamesOfALimit() {
        Limit wide = Limit.atMost(1, Query.of(new Query.Item(names(9999), List.of())));
        String type = names(1).get(0);

        assertLimit(
                100,
                "limits[0]",
                n -> Append.of(Collections.nCopies(n, Event.of(type, names(4), Data.EMPTY)))
                        .within(wide));
        assertLimit(
                6,
                "limits[0]",
                n -> Append.of(Collections.nCopies(n, Event.of(type, names(64), Data.EMPTY)))
                        .within(wide));
    }

    @Test
    void textIsMeasuredInBytes() {
        assertLimit(512, "events[0].tags[1]", n -> Append.of(Event.of("A", "a", "é".repeat(n))));
        assertLimit(341, "events[0].type", n -> Append.of(Event.of("€".repeat(n))));
        assertLimit(256, "events[0].type", n -> Append.of(Event.of("🎫".repeat(n))));
    }

    @Test
    void emptyThingsAndBrokenUnicodeAreMalformed() {
        assertInvalid(MALFORMED, "events", () -> Limits.validate(Append.of(List.of())));
        assertInvalid(MALFORMED, "members", () -> Limits.validate(new Group(Condition.NONE, List.of())));
        for (String bad : List.of("", "\ud800", "\udc00x", "\udc00\ud800")) {
            assertInvalid(MALFORMED, "key", () -> Limits.validateKey(bad));
            assertInvalid(MALFORMED, "events[1].tags[0]", () -> Limits.validate(Append.of(SMALL, Event.of("A", bad))));
            assertInvalid(
                    MALFORMED,
                    "selections[0].query.items[0].types[0]",
                    () -> Limits.validate(Read.of(Selection.count(Query.ofTypes(bad)))));
        }
    }

    @Test
    void aGroupIsBoundedLikeOneAppendAndRepeatsNoKey() {
        Append half = Append.of(Collections.nCopies(5001, SMALL));
        assertInvalid(
                TOO_LARGE,
                "members[1].events",
                () -> Limits.validate(new Group(Condition.NONE, List.of(half, half.withKey("other")))));
        Append one = Append.of(SMALL);
        assertInvalid(MALFORMED, "members[1].key", () -> Limits.validate(new Group(Condition.NONE, List.of(one, one))));
    }

    private static List<String> names(int count) {
        return IntStream.range(0, count).mapToObj(i -> "n" + i).toList();
    }

    private static void assertLimit(int most, String field, IntFunction<Append> ofSize) {
        Limits.validate(ofSize.apply(most));
        assertInvalid(TOO_LARGE, field, () -> Limits.validate(ofSize.apply(most + 1)));
    }

    private static void assertInvalid(AppendResult.Invalid.Kind kind, String field, Runnable validation) {
        assertThatThrownBy(validation::run).isInstanceOfSatisfying(InvalidRequestException.class, e -> {
            assertThat(e.answer().kind()).isEqualTo(kind);
            assertThat(e.answer().field()).isEqualTo(field);
        });
    }
}
