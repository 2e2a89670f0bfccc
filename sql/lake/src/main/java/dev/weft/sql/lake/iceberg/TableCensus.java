package dev.weft.sql.lake.iceberg;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.TableNotFoundException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchTableException;

/**
 * Which tables a catalog service has. No service shows them all at one moment, and a table that is renamed meanwhile can slip through
 * one reading. So they are read until a reading shows nothing new.
 *
 * @param names the names of each table in the last reading, by its {@linkplain FileMark#identityOf identity}
 * @param seen the tables of all readings
 * @param hasGaps whether a table or a namespace was closed to our keys
 */
record TableCensus(SetMultimap<String, String> names, Set<String> seen, boolean hasGaps) {
    private static final int READINGS_MAX = 5;

    private sealed interface Finding {
        record Known(String name, String identity) implements Finding {}

        /** It is closed to our keys. */
        record Closed() implements Finding {}

        /** It has been dropped or renamed since it was listed. */
        record Vanished(String name) implements Finding {}
    }

    static TableCensus take(Supplier<List<ListedTable>> listing) {
        Set<Finding> earlier = new HashSet<>();
        Set<String> seen = new HashSet<>();
        for (int reading = 1; reading <= READINGS_MAX; reading++) {
            List<Finding> findings = listing.get().stream()
                    .gather(Gatherers.mapConcurrent(LakeFolder.READS_AT_ONCE, TableCensus::find))
                    .toList();
            SetMultimap<String, String> names = HashMultimap.create();
            for (Finding finding : findings) {
                if (finding instanceof Finding.Known(String name, String identity)) {
                    names.put(identity, name);
                    seen.add(identity);
                }
            }
            if (!earlier.addAll(findings) && reading > 1) {
                return new TableCensus(names, seen, earlier.contains(new Finding.Closed()));
            }
        }
        throw new TrinoException(
                StandardErrorCode.TRANSACTION_CONFLICT,
                "The service's tables keep changing, so Weft cannot tell whether one has several names");
    }

    private static Finding find(ListedTable table) {
        try {
            return new Finding.Known(table.name(), FileMark.identityOf(table.currentVersion()));
        } catch (RuntimeException e) {
            for (Throwable cause : Throwables.getCausalChain(e)) {
                if (cause instanceof TableNotFoundException || cause instanceof NoSuchTableException) {
                    return new Finding.Vanished(table.name());
                }
                if (cause instanceof ForbiddenException) {
                    return new Finding.Closed();
                }
            }
            throw e;
        }
    }
}
