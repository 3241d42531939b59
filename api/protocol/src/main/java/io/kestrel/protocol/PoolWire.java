package io.kestrel.protocol;

import static io.kestrel.model.InvalidRequestException.malformed;

import io.kestrel.model.AppendResult.UnusablePool;
import io.kestrel.model.Keys;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLookup;
import java.util.List;

/** Maps the messages about pools to the model and back. See {@link FromWire} for what it throws. */
public final class PoolWire {
    private PoolWire() {}

    public static Wire.Pool toWire(Pool pool) {
        var wire = Wire.Pool.newBuilder().setName(pool.name()).setRule(pool.rule());
        for (List<String> row : pool.rows())
            wire.addRows(Wire.PoolRow.newBuilder().addAllTags(row));
        return wire.build();
    }

    public static Pool fromWire(Wire.Pool wire) {
        return new Pool(
                wire.getName(),
                wire.getRule(),
                wire.getRowsList().stream()
                        .<List<String>>map(Wire.PoolRow::getTagsList)
                        .toList());
    }

    public static AdminWire.PoolChange toWire(PoolChange change) {
        var wire = AdminWire.PoolChange.newBuilder().setKey(change.key());
        Pool pool = change.pool();
        return (pool == null ? wire.setRemove(change.name()) : wire.setSet(toWire(pool))).build();
    }

    /** A change without a key is given a new one. */
    public static PoolChange fromWire(AdminWire.PoolChange wire) {
        FromWire.requireKnownFields(wire);
        FromWire.requireKnownFields(wire.getSet());
        wire.getSet().getRowsList().forEach(FromWire::requireKnownFields);
        String key = wire.getKey().isEmpty() ? Keys.next() : wire.getKey();
        return switch (wire.getChangeCase()) {
            case SET -> new PoolChange(wire.getSet().getName(), fromWire(wire.getSet()), key);
            case REMOVE -> new PoolChange(wire.getRemove(), null, key);
            case CHANGE_NOT_SET -> throw malformed("set", "is missing; give a pool to set, or a name to remove");
        };
    }

    public static Wire.PoolLookup toWire(PoolLookup found) {
        var wire = Wire.PoolLookup.newBuilder().setHead(found.head().value());
        if (found.pool() != null) wire.setPool(toWire(found.pool()));
        return wire.build();
    }

    static Pick fromWire(Wire.Pick wire) {
        FromWire.requireKnownFields(wire);
        return new Pick(wire.getPoolsList(), wire.getCount() < 0 ? Integer.MAX_VALUE : wire.getCount());
    }

    static UnusablePool fromWire(Wire.UnusablePool wire) {
        return new UnusablePool(
                wire.getPool(),
                wire.getProblem() == Wire.UnusablePool.Problem.UNRECOGNIZED
                        ? UnusablePool.Problem.UNKNOWN_POOL
                        : UnusablePool.Problem.valueOf(wire.getProblem().name()));
    }
}
