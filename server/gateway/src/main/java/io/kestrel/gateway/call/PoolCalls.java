package io.kestrel.gateway.call;

import io.kestrel.model.Consistency;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.PoolLookup;
import io.kestrel.model.Position;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.Caller;

/** What one call may do with pools. A token that reads only some types may change only pools whose rules it could set. */
public record PoolCalls(Call call, Administration admin, Caller caller) {
    public PoolLookup lookUp(String name, Consistency consistency) {
        PoolLimits.validateName(name);
        return call.permit()
                .stillHoldsFor(consistency, admin.pool(name, consistency, caller))
                .join();
    }

    public Position change(PoolChange change) {
        PoolLimits.validate(change);
        if (!call.permit().readsEverything()) {
            if (change.pool() instanceof Pool added) call.requireRuleInScope(added.rule());
            if (lookUp(change.name(), Consistency.FRESH).pool() instanceof Pool replaced)
                call.requireRuleInScope(replaced.rule());
        }
        return admin.changePool(change, caller).join();
    }
}
