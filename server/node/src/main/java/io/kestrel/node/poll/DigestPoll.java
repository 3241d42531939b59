package io.kestrel.node.poll;

import io.kestrel.node.work.Unavailable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Compares one digest of the leader's with those of all other voters. The same {@link Poll} decides as for an append's findings. */
public final class DigestPoll {
    /** What a voter says. */
    public sealed interface Word {}

    public record Digest(long value) implements Word {}

    public enum None implements Word {
        UNABLE,
        BUSY,
        SILENT
    }

    public enum Result {
        AGREED,
        /** The leader's index has to do. */
        ALONE
    }

    private final long own;
    private final int voters;
    private final IndexDisputes disputes;
    private final Supplier<CompletableFuture<Boolean>> wereComparable;
    private final Map<String, Word> heard = new TreeMap<>();
    private final CompletableFuture<Result> result = new CompletableFuture<>();

    private DigestPoll(
            long own, int voters, IndexDisputes disputes, Supplier<CompletableFuture<Boolean>> wereComparable) {
        this.own = own;
        this.voters = voters;
        this.disputes = disputes;
        this.wereComparable = wereComparable;
    }

    /**
     * It fails unless the leader may go on.
     *
     * @param words by voter. None of them fails.
     * @param wereComparable asked after a difference. No index is accused if the log has changed what they were asked about.
     */
    public static CompletableFuture<Result> of(
            long own,
            Map<String, CompletableFuture<Word>> words,
            IndexDisputes disputes,
            Supplier<CompletableFuture<Boolean>> wereComparable) {
        var poll = new DigestPoll(own, words.size(), disputes, wereComparable);
        if (words.isEmpty()) poll.result.complete(Result.AGREED);
        words.forEach((voter, word) -> {
            var _ = word.thenAccept(said -> poll.hear(voter, said));
        });
        return poll.result;
    }

    private synchronized void hear(String voter, Word word) {
        heard.put(voter, word);
        List<String> dissenters = heard.keySet().stream()
                .filter(id -> heard.get(id) instanceof Digest(long other) && other != own)
                .toList();
        var poll = new Poll(
                count(new Digest(own)),
                dissenters.size(),
                count(None.BUSY),
                count(None.UNABLE),
                count(None.SILENT),
                voters - heard.size());

        switch (poll.result()) {
            case AGREED -> {
                result.complete(Result.AGREED);
                if (!dissenters.isEmpty()) ifComparable(() -> dissenters.forEach(disputes::accuse));
            }
            case NO_SECOND_INDEX -> result.complete(Result.ALONE);
            case LEADER_IS_WRONG -> dispute(disputes::accuseThisNode);
            case EITHER_IS_WRONG -> dispute(() -> dissenters.forEach(disputes::raiseWith));
            case UNCLEAR, OPEN -> {
                if (heard.size() == voters) result.completeExceptionally(Unavailable.noSecondIndex());
            }
        }
    }

    private void dispute(Runnable accusation) {
        if (result.completeExceptionally(Unavailable.indexesDiffer())) ifComparable(accusation);
    }

    private void ifComparable(Runnable accusation) {
        var _ = wereComparable.get().thenAccept(were -> {
            if (were) accusation.run();
        });
    }

    private int count(Word word) {
        return Collections.frequency(heard.values(), word);
    }
}
