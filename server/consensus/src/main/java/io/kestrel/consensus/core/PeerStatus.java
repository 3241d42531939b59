package io.kestrel.consensus.core;

import io.kestrel.consensus.previous.PreviousObjection;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a voter tells any peer that asks. It serves as the pre-vote, and is how an empty node hears of the history.
 *
 * @param leader the one that it hears from, or empty
 * @param wantsLeader it has none, is not waiting for the outcome of an election, and could vote at once
 * @param awaitsAdoption it neither votes nor stands, by rejoin rule 11
 */
public record PeerStatus(
        String id,
        Incarnation incarnation,
        Profile profile,
        long term,
        LogPoint lastEntry,
        Voters voters,
        String leader,
        boolean wantsLeader,
        Health health,
        boolean awaitsAdoption) {
    public PeerStatus(
            String id,
            Incarnation incarnation,
            Profile profile,
            long term,
            LogPoint lastEntry,
            Voters voters,
            String leader,
            boolean wantsLeader,
            Health health) {
        this(id, incarnation, profile, term, lastEntry, voters, leader, wantsLeader, health, false);
    }

    /**
     * @param startedMillis when its process began, by its own clock. It only breaks ties, and all voters see the same number.
     * @param quorum as its settings have it
     */
    public record Profile(
            @Nullable UUID history,
            Map<String, String> founders,
            long startedMillis,
            Quorum quorum,
            SealEvidence seals) {}

    /** Of a node that has no history yet, or cannot read its log. */
    public static PeerStatus withoutLog(String id, Incarnation incarnation, Profile profile, Health health) {
        return new PeerStatus(id, incarnation, profile, 0, new LogPoint(0, 0), Voters.NONE, "", false, health);
    }

    public Standing standing() {
        return incarnation.standing();
    }

    /** It votes for no candidate whose log ends before this. */
    public LogPoint votesAs() {
        return LogPoint.later(lastEntry, incarnation.floor());
    }

    /** Whether a seal has shown that its disk went back, and it is neither marked as having lost data nor trusted again. */
    public boolean isProvedOld() {
        return standing() == Standing.UNCONFIRMED && profile.seals.ownDiskIsOld();
    }

    /** Whether its disk is known to be bad, and may have held entries that a log which ends there lacks. */
    public boolean mayHaveHeldMoreThan(LogPoint last) {
        return !standing().trusted()
                && (standing() == Standing.LOST_DATA
                        || profile.seals.forgotten().isAfter(last));
    }

    public @Nullable UUID history() {
        return profile.history;
    }

    public Map<String, String> founders() {
        return profile.founders;
    }

    public byte[] toBytes() {
        Encoder out = incarnation.writeTo(new Encoder().text(id));
        out.optionalUuid(profile.history).textMap(profile.founders);
        out.number(profile.startedMillis).number(profile.quorum.rollbackTolerance());
        profile.seals.writeTo(out);
        out.number(term).number(lastEntry.index()).number(lastEntry.term());
        voters.writeTo(out).text(leader).flag(wantsLeader).choice(health);
        profile.seals.forgotten().writeTo(out);
        if (awaitsAdoption || profile.seals.abstains())
            PreviousObjection.writeTo(out).flag(awaitsAdoption);
        if (profile.seals.abstains()) out.flag(true);
        return out.toBytes();
    }

    public static PeerStatus parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        var status = new PeerStatus(
                in.text(),
                Incarnation.readFrom(in),
                new Profile(
                        in.optionalUuid(),
                        in.textMap(),
                        in.number(),
                        new Quorum(Math.clamp(in.number(), 0, Integer.MAX_VALUE)),
                        SealEvidence.readFrom(in)),
                in.number(),
                new LogPoint(in.number(), in.number()),
                Voters.readFrom(in),
                in.text(),
                in.flag(),
                in.choice(Health.values()));
        LogPoint forgotten = LogPoint.readFrom(in);
        if (in.hasMore()) PreviousObjection.skip(in);
        return status.completed(forgotten, in.hasMore() && in.flag(), in.hasMore() && in.flag());
    }

    private PeerStatus completed(LogPoint forgotten, boolean unadopted, boolean abstains) {
        var whole = new Profile(
                profile.history,
                profile.founders,
                profile.startedMillis,
                profile.quorum,
                profile.seals.havingForgotten(forgotten).abstaining(abstains));
        return new PeerStatus(id, incarnation, whole, term, lastEntry, voters, leader, wantsLeader, health, unadopted);
    }
}
