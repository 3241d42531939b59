package io.kestrel.views;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Position;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/** The history that a client is in, and the earlier ones that it has come from. */
record Lineage(UUID history, List<Ancestor> ancestors) {
    /** Empty until a node has answered the client. */
    static Optional<Lineage> of(KestrelClient client) {
        while (true) {
            Optional<Lineage> now = client.history().map(history -> new Lineage(history, client.ancestors()));
            // Otherwise the client has moved on between the two questions.
            if (now.isEmpty()
                    || Ancestor.named(now.get().history(), now.get().ancestors())
                            .isEmpty()) return now;
        }
    }

    /** A position of these checkpoints' history, as a caller gets it. */
    static Position handOut(KestrelClient client, List<Checkpoints.Row> rows, Position position) {
        return rows.stream()
                .map(Checkpoints.Row::history)
                .filter(Objects::nonNull)
                .findAny()
                .map(history -> client.positionIn(history, position))
                .orElse(position);
    }

    /**
     * Whether a version may go on in this history. It may if all that each partition has dealt with is the same here, and its
     * own history has ended in a plain vouch or was declared dead.
     */
    boolean continues(List<Checkpoints.Row> rows) {
        return rows.stream().allMatch(this::continues);
    }

    private boolean continues(Checkpoints.Row row) {
        UUID own = row.history();
        if (own == null || own.equals(history)) return true;
        return Ancestor.named(own, ancestors)
                .filter(ancestor -> ancestor.allowsReader(row.position(), row.term()))
                .isPresent();
    }
}
