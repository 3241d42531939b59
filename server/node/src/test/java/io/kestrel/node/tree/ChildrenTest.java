package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter has one place, and a slow replica holds it. */
class ChildrenTest {
    private final List<String> displaced = new ArrayList<>();
    private final Children children = new Children(child -> displaced.add(child.member.id()));
    private long nowNanos;

    @Test
    void oneThatHasJustTakenThePlaceGetsTimeToOfferAVacancy() {
        assertThat(asks("slow", 10)).isTrue();
        nowNanos += Children.TURN_NANOS - 1;

        assertThat(asks("healthy", 100)).isFalse();
    }

    @Test
    void aHealthyOneGetsInAndThenFeedsTheSlowOne() {
        asks("slow", 10);
        nowNanos += Children.TURN_NANOS;

        assertThat(asks("healthy", 100)).isTrue();
        assertThat(asks("slow", 11)).isTrue();
        assertThat(asksWithVacancy("healthy")).isTrue();

        assertThat(asks("slow", 12)).isFalse();
        assertThat(children.vacancies()).containsExactly(new Vacancy("healthy:1", 1));
        nowNanos += 10 * Children.TURN_NANOS;
        assertThat(asks("slow", 12)).isFalse();
    }

    @Test
    void thoseThatAreFurtherBehindTakeTurnsAtOneSparePlaceUntilOneOvertakes() {
        asks("slow", 50);
        nowNanos += Children.TURN_NANOS;
        assertThat(asks("slower", 10)).isTrue();
        assertThat(asks("empty", 0)).isFalse();

        nowNanos += Children.TURN_NANOS;
        assertThat(asks("empty", 0)).isTrue();
        assertThat(displaced).containsExactly("slower");
        assertThat(asks("slower", 11)).isFalse();
        assertThat(asks("empty", 60)).isTrue();

        nowNanos += Children.TURN_NANOS;
        assertThat(asks("slower", 11)).isTrue();
        assertThat(children.all()).extracting(child -> child.member.id()).containsExactly("empty", "slower");
    }

    private boolean asks(String id, long lastIndex) {
        return admits(id, lastIndex, new SubtreeSummary(1, List.of(), null));
    }

    private boolean asksWithVacancy(String id) {
        return admits(id, 100, new SubtreeSummary(1, List.of(), new Vacancy(id + ":1", 1)));
    }

    private boolean admits(String id, long lastIndex, SubtreeSummary subtree) {
        var asker = new Member(id, id + ":1", "", "", false);
        var request = new FeedRequest(
                FeedRequest.Wish.ENTRIES, asker, new Fingerprint(lastIndex, 1, ChainHead.EMPTY), subtree);
        return children.admit(request, 1, nowNanos) != null;
    }
}
