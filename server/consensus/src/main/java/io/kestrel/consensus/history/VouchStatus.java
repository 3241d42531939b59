package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Vouch.Word;
import org.jspecify.annotations.Nullable;

/**
 * All that one voter adds to the decision whether a new history may begin.
 *
 * @param committedPosition how far this log is known to be committed
 * @param previousTermEnd the position that its log had reached in the term just before its last, or 0 if it skips that term
 * @param voters those of whom a history that begins from this log needs a majority
 * @param word the last that an operator gave this process
 * @param hasReadItsSeal until then it may know of a loss and not say so
 * @param knownLoss why its disk cannot be vouched for, as a sentence
 * @param lackedInArchive the archive's last batch, if this log lacks that
 */
public record VouchStatus(
        HistoryStatus status,
        boolean leads,
        ChainHead head,
        long committedPosition,
        long previousTermEnd,
        Voters voters,
        SealEvidence seals,
        @Nullable Word word,
        boolean hasReadItsSeal,
        @Nullable String knownLoss,
        @Nullable ChainHead lackedInArchive) {
    String id() {
        return status.id();
    }

    long boot() {
        return status.incarnation().boot();
    }

    LogPoint lastEntry() {
        return status.lastEntry();
    }

    VouchStatus given(Word next) {
        return with(next, seals);
    }

    private VouchStatus with(@Nullable Word next, SealEvidence evidence) {
        return new VouchStatus(
                status,
                leads,
                head,
                committedPosition,
                previousTermEnd,
                voters,
                evidence,
                next,
                hasReadItsSeal,
                knownLoss,
                lackedInArchive);
    }

    byte[] toBytes() {
        Encoder out = Fork.writeHead(head, new Encoder().bytes(status.toBytes()).flag(leads))
                .number(committedPosition)
                .number(previousTermEnd);
        seals.writeTo(voters.writeTo(out)).flag(word != null);
        if (word != null) out.choice(word);
        out.flag(hasReadItsSeal).flag(knownLoss != null);
        if (knownLoss != null) out.text(knownLoss);
        out.flag(lackedInArchive != null);
        if (lackedInArchive != null) Fork.writeHead(lackedInArchive, out);
        return out.flag(seals.abstains()).toBytes();
    }

    static VouchStatus parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        var voter = new VouchStatus(
                HistoryStatus.parse(in.bytes()),
                in.flag(),
                Fork.readHead(in),
                in.number(),
                in.number(),
                Voters.readFrom(in),
                SealEvidence.readFrom(in),
                in.flag() ? in.choice(Word.values()) : null,
                in.flag(),
                in.flag() ? in.text() : null,
                in.flag() ? Fork.readHead(in) : null);
        return voter.with(voter.word, voter.seals.abstaining(in.hasMore() && in.flag()));
    }
}
