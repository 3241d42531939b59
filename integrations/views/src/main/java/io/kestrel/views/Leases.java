package io.kestrel.views;

import java.sql.SQLException;
import java.util.List;

/** Which instances of a view are alive, by the database's clock. Leases only decide who should work; checkpoints keep it safe. */
record Leases(View view, Dialect dialect, String instance) {
    record Holder(String instance, int version) {}

    void renew(Sql sql) throws SQLException {
        long nowMillis = dialect.nowMillis(sql);
        long expires = nowMillis + view.lease().toMillis();
        String renew = "UPDATE kestrel_view_leases SET expires_millis = ? WHERE view_name = ? AND instance_id = ?";
        if (sql.update(renew, expires, view.name(), instance) > 0) return;
        sql.update(
                "DELETE FROM kestrel_view_leases WHERE view_name = ? AND expires_millis < ?", view.name(), nowMillis);
        sql.update("""
                INSERT INTO kestrel_view_leases (view_name, instance_id, view_version, expires_millis)
                VALUES (?, ?, ?, ?)""", view.name(), instance, view.version(), expires);
    }

    void release(Sql sql) throws SQLException {
        sql.update("DELETE FROM kestrel_view_leases WHERE view_name = ? AND instance_id = ?", view.name(), instance);
    }

    /** Of every version. */
    List<Holder> live(Sql sql) throws SQLException {
        return sql.query(
                "SELECT instance_id, view_version FROM kestrel_view_leases WHERE view_name = ? AND expires_millis >= ?",
                row -> new Holder(row.getString(1), row.getInt(2)),
                view.name(),
                dialect.nowMillis(sql));
    }

    /** The instances that share this version's partitions, in an order on which they all agree. */
    List<String> peers(List<Holder> live) {
        return live.stream()
                .filter(holder -> holder.version() == view.version())
                .map(Holder::instance)
                .sorted()
                .toList();
    }
}
