package io.kestrel.consensus;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How the voters are spread over zones, for the status. A voter that has not been heard from is held against nobody.
 *
 * @param leaderZone the zone in which this node would have the leader; empty for any
 * @param leaderZoneOf the same of each voter
 */
record VoterZones(List<Member> voters, String leaderZone, Function<Member, String> leaderZoneOf) {
    /** Fewer survive no loss, wherever they are. */
    private static final int FEWEST_REPLICATED = 3;

    static VoterZones of(List<Member> voters, PeerNetwork network) {
        return new VoterZones(
                voters,
                network.leaderZone(),
                voter -> voter.id().equals(network.self().id())
                        ? network.leaderZone()
                        : network.leaderZoneAt(voter.peerAddress()));
    }

    List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        Map<String, List<String>> byZone = byZone();
        critical()
                .ifPresent(zone -> warnings.add(
                        "Zone %s holds %d of the %d voters, so nothing commits if it fails. Spread them over three zones."
                                .formatted(zone.getKey(), zone.getValue().size(), voters.size())));
        String unplaced = heard(voter -> voter.zone().isEmpty());
        if (!byZone.isEmpty() && !unplaced.isEmpty())
            warnings.add("Some voters name a zone, and these do not: %s. Give each its --zone.".formatted(unplaced));
        if (leaderZone.isEmpty()) return warnings;

        String dissenters = heard(voter -> !leaderZoneOf.apply(voter).equals(leaderZone));
        if (!dissenters.isEmpty())
            warnings.add("This voter has --leader-zone %s, and these do not: %s. Give all the same."
                    .formatted(leaderZone, dissenters));
        if (!byZone.containsKey(leaderZone) && voters.stream().allMatch(VoterZones::wasHeard))
            warnings.add("No voter is in zone %s. Correct --leader-zone.".formatted(leaderZone));
        return warnings;
    }

    Map<String, Object> details() {
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("voters", byZone());
        critical().ifPresent(zone -> details.put("critical", zone.getKey()));
        if (!leaderZone.isEmpty()) details.put("leaderZone", leaderZone);
        return details;
    }

    /** A zone without which the other voters are no majority. Two of four are one too. */
    private Optional<Map.Entry<String, List<String>>> critical() {
        return byZone().entrySet().stream()
                .filter(zone -> voters.size() >= FEWEST_REPLICATED
                        && 2 * zone.getValue().size() >= voters.size())
                .findFirst();
    }

    private Map<String, List<String>> byZone() {
        return voters.stream()
                .filter(voter -> !voter.zone().isEmpty())
                .collect(Collectors.groupingBy(
                        Member::zone, TreeMap::new, Collectors.mapping(Member::id, Collectors.toList())));
    }

    private String heard(Predicate<Member> such) {
        return voters.stream()
                .filter(VoterZones::wasHeard)
                .filter(such)
                .map(Member::id)
                .collect(Collectors.joining(", "));
    }

    private static boolean wasHeard(Member voter) {
        return !voter.grpcAddress().isEmpty();
    }
}
