package io.kestrel.views;

/**
 * Asks the earlier versions of a view to stand still while a later one passes them, on a database that has no row locks with
 * which to make them. It is a short lease of no instance. Nothing but progress depends on it, since {@link SwitchOver} compares
 * the positions again under the write lock.
 */
record Hold(View view, Database database) {
    /** No version has this number, so the lease gets no partitions. */
    private static final int NO_VERSION = 0;

    private static final String PREFIX = "switch to ";

    void begin() throws Exception {
        database.autoCommitted(sql -> sql.update(
                "INSERT OR REPLACE INTO kestrel_view_leases VALUES (?, ?, ?, ?)",
                view.name(),
                PREFIX + view.version(),
                NO_VERSION,
                database.dialect().nowMillis(sql) + SwitchOver.LONGEST_HOLD.toMillis()));
    }

    void end() throws Exception {
        database.autoCommitted(sql -> {
            new Leases(view, database.dialect(), PREFIX + view.version()).release(sql);
            return true;
        });
    }

    /** Waits while a later version holds this one. */
    void awaitEnd() throws Exception {
        Leases leases = new Leases(view, database.dialect(), PREFIX + view.version());
        Polling.within(
                SwitchOver.LONGEST_HOLD,
                () -> database.reading(leases::live).stream().noneMatch(this::isOfALaterVersion));
    }

    private boolean isOfALaterVersion(Leases.Holder lease) {
        return lease.version() == NO_VERSION
                && Integer.parseInt(lease.instance().substring(PREFIX.length())) > view.version();
    }
}
