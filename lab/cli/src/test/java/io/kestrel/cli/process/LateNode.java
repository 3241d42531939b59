package io.kestrel.cli.process;

import io.kestrel.cli.Main;
import io.kestrel.node.config.NodeSize;

/** A tiny node whose log begins just short of 7 times 2^32, which is about 30 billion. */
public final class LateNode {
    static final long ORIGIN = (7L << 32) - 20;

    private LateNode() {}

    public static void main(String[] arguments) {
        NodeSize tiny = NodeSize.tiny();
        Main.runNode(
                arguments, config -> config.withSize(tiny.withLog(tiny.log().startingAfter(ORIGIN))));
    }
}
