package io.kestrel.consensus.core;

import io.kestrel.consensus.core.MembershipChange.Command;
import io.kestrel.consensus.core.MembershipChange.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has changes of membership take turns. An addition gives up its turn while its newcomer catches up, which may take days or
 * never end, and changes nothing about who votes.
 */
final class MembershipChanges {
    static final Completion UNDER_WAY =
            new Completion.TryLater("another change of membership is under way; they go one at a time");

    private final Environment env;
    private final List<MembershipChange> changes = new ArrayList<>();

    MembershipChanges(Environment env) {
        this.env = env;
    }

    void begin(Leader leader, Command command, Consumer<Completion> onEnd) {
        boolean changesVoters = command.kind() == Kind.ADD || command.kind() == Kind.REMOVE;
        MembershipChange addition = changesVoters ? waitingToAdd(command.id()) : null;
        if (addition != null && addition.command.equals(command)) {
            addition.whenEnded(onEnd);
        } else if (!isTurnFree()) {
            onEnd.accept(UNDER_WAY);
        } else if (addition != null) {
            // Left to go on, it would undo this request later.
            addition.whenEnded(_ -> begin(leader, command, onEnd));
            addition.withdraw();
        } else {
            var change = new MembershipChange(env, leader, command, this::isTurnFree);
            change.whenEnded(onEnd);
            changes.add(change);
        }
    }

    void tick() {
        changes.removeIf(MembershipChange::hasEnded);
        if (!changes.isEmpty()) List.copyOf(changes).forEach(MembershipChange::tick);
    }

    /** Swaps go one at a time from beginning to end. But none waits for an empty newcomer. */
    boolean hasRoomForASwap() {
        return isTurnFree() && changes.stream().noneMatch(MembershipChange::addsASpare);
    }

    private boolean isTurnFree() {
        return changes.stream().noneMatch(MembershipChange::hasTheTurn);
    }

    private @Nullable MembershipChange waitingToAdd(String id) {
        return changes.stream()
                .filter(change -> change.isWaitingToAdd(id))
                .findFirst()
                .orElse(null);
    }
}
