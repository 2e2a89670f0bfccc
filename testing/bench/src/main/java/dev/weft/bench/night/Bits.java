package dev.weft.bench.night;

import dev.weft.harness.Sql;
import java.util.List;

/** A version of the model, and the checksum of its bits. */
record Bits(long version, String fingerprint) {
    static Bits latest(Sql sql) {
        List<Object> row = sql.rows("SELECT version, fingerprint FROM freight.versions ORDER BY version DESC")
                .getFirst();
        return new Bits((Long) row.getFirst(), (String) row.getLast());
    }
}
