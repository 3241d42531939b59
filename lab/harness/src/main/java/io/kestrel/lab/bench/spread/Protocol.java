package io.kestrel.lab.bench.spread;

/** How the servers of {@code overload} reach the nodes. */
public enum Protocol {
    CLIENT(3, 0.8),
    /** The streams that our client uses, from a stock gRPC client. */
    BARE(3, 0.8),
    /** Here and over HTTP a refusal costs a node about a third of a call, so less can be asked. */
    UNARY(2, 0.5),
    HTTP(2, 0.5);

    /** How many times the peak is offered. */
    final double rush;

    /** The share of the peak that should still commit. */
    final double share;

    Protocol(double rush, double share) {
        this.rush = rush;
        this.share = share;
    }
}
