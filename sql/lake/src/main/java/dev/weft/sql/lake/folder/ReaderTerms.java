package dev.weft.sql.lake.folder;

import com.google.common.reflect.Reflection;
import dev.weft.sql.io.load.parquet.ForeignParquet.Terms;
import dev.weft.sql.spi.Overlay;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.predicate.TupleDomain;
import java.util.Map;
import java.util.stream.Stream;

/** Holds a connector to the terms on which one file may be read, whatever the session says. */
public final class ReaderTerms {
    /** For asking whether a row group is skipped, which decodes nothing. */
    public static final Terms ONE_ROW = new Terms(1, true);

    private ReaderTerms() {}

    /** The columns that a scan is filtered by, or may come to be. */
    public static <C extends ColumnHandle> Stream<C> filtered(
            Class<C> kind, TupleDomain<C> own, DynamicFilter ofJoins) {
        return Stream.concat(
                own.getDomains().orElse(Map.of()).keySet().stream(),
                ofJoins.getColumnsCovered().stream().map(kind::cast));
    }

    public static ConnectorSession of(Terms terms, ConnectorSession session) {
        return Reflection.newProxy(ConnectorSession.class, (_, method, arguments) -> {
            Object result = Overlay.call(session, method, arguments);
            if (!method.getName().equals("getProperty")) {
                return result;
            }
            return switch ((String) arguments[0]) {
                // A connector sizes each batch by the rows before it, which may have been far narrower.
                case "parquet_max_read_block_row_count" -> Math.min(terms.batchRows(), (Integer) result);
                case "parquet_ignore_statistics" -> (Boolean) result || !terms.believesStatistics();
                // An index of pages would spare a lookup in a sorted file the rest of its row group. It must stay off,
                // since few readers use one and writers get it wrong unnoticed. See journal/others-parquet.md.
                case "parquet_use_column_index" -> false;
                default -> result;
            };
        });
    }
}
