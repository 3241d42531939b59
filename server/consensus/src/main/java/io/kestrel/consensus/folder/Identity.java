package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Whose folder this is. Every file of this package begins with a copy, so one survivor is enough to restore it.
 *
 * @param history the cluster's, or only the one proposed for it while the stage is {@code PLEDGED}
 * @param founders the first voters' peer addresses, by id
 * @param lostData set until the node has caught up again, so that a restart cannot make it look whole
 */
public record Identity(
        String cluster, String node, Stage stage, UUID history, Map<String, String> founders, boolean lostData) {
    public enum Stage {
        /** It was empty when asked to found the cluster, and has not heard that every other voter was too. */
        PLEDGED,
        /** It has been a voter since before the first entry. */
        FOUNDER,
        /** It met the history while empty: it is new, or was wiped. */
        JOINED
    }

    public Identity {
        founders = Collections.unmodifiableMap(new TreeMap<>(founders));
    }

    public Identity withStage(Stage next) {
        return new Identity(cluster, node, next, history, founders, lostData);
    }

    Identity withHistory(UUID next) {
        return new Identity(cluster, node, stage, next, founders, lostData);
    }

    public Identity withLostData(boolean lost) {
        return new Identity(cluster, node, stage, history, founders, lost);
    }

    Encoder encode() {
        return new Encoder()
                .text(cluster)
                .text(node)
                .choice(stage)
                .uuid(history)
                .textMap(founders)
                .flag(lostData);
    }

    static Identity readFrom(Decoder in) {
        return new Identity(in.name(), in.name(), in.choice(Stage.values()), in.uuid(), in.textMap(), in.flag());
    }
}
