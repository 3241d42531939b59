package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each letter is one voter's zone. A dash names none, and a question mark has not been heard from. */
class VoterZonesTest {
    @Test
    void aZoneIsCriticalIfTheOthersAreNoMajority() {
        for (String layout : List.of("aab", "aaa", "aabc", "aabb", "aaabc", "aaa??")) {
            assertThat(zones(layout, "").details()).as(layout).containsEntry("critical", "a");
            assertThat(zones(layout, "").warnings()).singleElement().asString().startsWith("Zone a holds");
        }
        for (String layout : List.of("a", "ab", "abc", "aabbc", "---", "aab??")) {
            assertThat(zones(layout, "").details()).as(layout).doesNotContainKey("critical");
            assertThat(zones(layout, "").warnings()).as(layout).isEmpty();
        }
    }

    @Test
    void aVoterWithoutAZoneIsNamed() {
        assertThat(zones("ab-", "").warnings()).singleElement().asString().contains("these do not: n3.");
    }

    @Test
    void aLeaderZoneThatIsMistypedOrNotSharedIsPointedOut() {
        assertThat(zones("abc", "c").warnings()).isEmpty();
        assertThat(zones("ab?", "c").warnings()).isEmpty();
        assertThat(zones("abc", "d").warnings()).singleElement().asString().startsWith("No voter is in zone d");
        assertThat(new VoterZones(voters("abc"), "a", Member::zone).warnings())
                .singleElement()
                .asString()
                .contains("these do not: n2, n3.");
    }

    private static VoterZones zones(String layout, String leaderZone) {
        return new VoterZones(voters(layout), leaderZone, _ -> leaderZone);
    }

    private static List<Member> voters(String layout) {
        return IntStream.range(0, layout.length())
                .mapToObj(n -> new Member(
                        "n" + (n + 1),
                        "peer:1",
                        layout.charAt(n) == '?' ? "" : "grpc:1",
                        "",
                        true,
                        Character.isLetter(layout.charAt(n)) ? layout.substring(n, n + 1) : ""))
                .toList();
    }
}
