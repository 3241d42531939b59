package io.kestrel.lab.bench.aged;

import io.kestrel.cli.Main;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.node.config.NodeSize;

/** The same as {@code kestrel node}, but with the caches and file sizes of an {@link AgedModel}. */
public final class AgedNode {
    private static final String EVENTS = "kestrel.bench.agedEvents";

    private AgedNode() {}

    public static void main(String[] arguments) {
        var model = new AgedModel(Long.getLong(EVENTS));
        Main.runNode(arguments, config -> {
            NodeSize usual = config.size();
            return config.withSize(usual.withLog(model.applyTo(usual.log())).withIndex(model.applyTo(usual.index())));
        });
    }

    static NodeSpec of(AgedModel model, NodeSpec usual) {
        return usual.withMainClass(AgedNode.class.getName()).plusJvmFlags("-D" + EVENTS + "=" + model.events());
    }
}
