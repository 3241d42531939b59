package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.RuleSet;
import io.kestrel.node.poll.CrossCheck;
import java.util.List;

/** Takes the bundles of the leader's own front. Their first index is the leader's, so the second has to be a witness's. */
record OwnBundles(
        Gates gates,
        SecondIndex second,
        CrossCheck crossCheck,
        Resolver resolver,
        CommitLoop commitLoop,
        BundleWindow window)
        implements Destination {

    @Override
    public boolean admits(PendingAppend pending) {
        return gates.admit(pending);
    }

    @Override
    public RuleSet rulesFor(IndexView view) {
        return commitLoop.rules(view);
    }

    @Override
    public boolean wantsWitness(boolean areCold) {
        return crossCheck.areNeeded();
    }

    @Override
    public void takeResolved(List<Found> bundle) {
        List<PendingAppend> agreed = second.checkOwn(bundle);
        if (!agreed.isEmpty()) commitLoop.offer(agreed, window.take(PendingAppend.weightOf(agreed)));
    }

    @Override
    public void takeUnresolved(PendingAppend pending) {
        resolver.resolve(pending, null);
    }
}
