package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One round of ReadIndex: heartbeats, sent after the read began, that show that no later term has a leader yet. Such a leader
 * would have been elected by voters that now answer with a higher term, and every quorum holds one that has not forgotten.
 */
final class LeadershipProof {
    private final Quorum quorum;
    private final Voters voters;
    private final long commitIndex;
    private final Consumer<Completion> onEnd;
    private final Map<String, Standing> agreeing = new HashMap<>();
    private int unanswered;
    private boolean ended;

    private LeadershipProof(Quorum quorum, Voters voters, long commitIndex, Consumer<Completion> onEnd) {
        this.quorum = quorum;
        this.voters = voters;
        this.commitIndex = commitIndex;
        this.onEnd = onEnd;
        unanswered = voters.all().size();
    }

    /** Succeeds with {@code commitIndex}. */
    static void seek(
            Environment env, Followers followers, Voters voters, long commitIndex, Consumer<Completion> onEnd) {
        var proof = new LeadershipProof(env.quorum(), voters, commitIndex, onEnd);
        for (String voter : voters.all()) {
            if (!voter.equals(env.id()))
                followers.send(voter, commitIndex, response -> proof.count(voter, followers.worth(voter, response)));
        }
        if (voters.contains(env.id())) proof.count(env.id(), env.rejoin().standing());
    }

    private void count(String voter, @Nullable Standing worth) {
        if (ended) return;
        unanswered--;
        if (worth != null) agreeing.put(voter, worth);
        if (quorum.reached(voters, agreeing::get)) end(new Completion.Succeeded(commitIndex));
        else if (unanswered == 0) end(new Completion.TryLater("the leader cannot reach a majority"));
    }

    private void end(Completion result) {
        ended = true;
        onEnd.accept(result);
    }
}
