package io.kestrel.lab.cli.simulation;

import io.kestrel.model.Member;
import org.jspecify.annotations.Nullable;

/** What outlasts a node's process. */
final class Machine {
    final Member member;

    /** It runs this release too, but says that it speaks only the previous one's protocol. */
    final boolean isPrevious;

    /** Null while it is down. */
    @Nullable
    Node node;

    /** Its index has lost some tags and keys, until it is audited. */
    boolean hasWrongIndex;

    boolean isIndexDisputed;

    Machine(String id, boolean votes, boolean isPrevious) {
        this.isPrevious = isPrevious;
        member = new Member(id, id + ":1", "", "", votes);
    }

    @Override
    public String toString() {
        return member.id();
    }
}
