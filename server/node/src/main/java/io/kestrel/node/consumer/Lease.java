package io.kestrel.node.consumer;

/** A receipt as the nodes pass it: the position of a message, and a number that no other delivery has. */
record Lease(long position, long serial) {
    /** No message has this position. */
    private static final Lease NONE = new Lease(0, 0);

    /** A text that no node has made gives one that is never current. */
    static Lease parse(String receipt) {
        int dash = receipt.indexOf('-');
        if (dash < 0) return NONE;
        try {
            return new Lease(
                    Long.parseLong(receipt, 0, dash, 10), Long.parseLong(receipt, dash + 1, receipt.length(), 16));
        } catch (NumberFormatException _) {
            return NONE;
        }
    }

    String toReceipt() {
        return position + "-" + Long.toHexString(serial);
    }
}
