package dev.weft.sql.models.input;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.QueryEstimate;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.TrinoException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs SQL over a model's source, always at its frozen tables and its recorded time. */
final class SourceQueries {
    /**
     * The session properties of a scan. Trino must not restart it: a scan leaves things behind on the nodes, so
     * training repeats a failed one itself.
     */
    private static final Map<String, String> PROPERTIES =
            Map.of("retry_policy", "NONE", InternalQuery.REPEATABLE, "true");

    /** A source that would fit in memory even if its rows were this wide is small: it is not worth planning twice, or joining on hundreds of nodes. */
    private static final int WIDE_ROW_BYTES = 1000;

    private volatile @Nullable InternalQueries queries;

    void connect(InternalQueries queries) {
        this.queries = queries;
    }

    InternalQueries.Description describe(SourceQuery query, Snapshot snapshot, Instant now) {
        return engine().describe(
                        SourceStatements.of(query, now).with(PROPERTIES).at(snapshot));
    }

    QueryEstimate estimate(FrozenQuery source, String sql) {
        return translated(() -> engine().estimate(statement(source, sql)));
    }

    List<SourceColumn> columns(FrozenQuery source) {
        return translated(
                        () -> engine().describe(statement(source, source.query().sql())))
                .columns()
                .stream()
                .map(column -> InputColumns.describe(column.getName(), column.getType()))
                .toList();
    }

    long storedRows(FrozenQuery source) {
        return Json.read(source.snapshot(), FrozenTables.class).rows();
    }

    boolean isLarge(FrozenQuery source) {
        return (double) storedRows(source) * WIDE_ROW_BYTES > engine().heldBytesMax();
    }

    List<List<Object>> rows(FrozenQuery source, String sql) {
        Map<String, String> properties = new HashMap<>(PROPERTIES);
        if (!isLarge(source)) {
            properties.put(InternalQuery.JOINING_NODES, String.valueOf(InternalQuery.JOINING_NODES_USUAL));
        }
        return translated(() -> engine().rows(statement(source, sql).with(properties)));
    }

    InternalQueries engine() {
        InternalQueries connected = queries;
        if (connected == null) {
            throw new ClusterException("This node does not serve SQL yet");
        }
        return connected;
    }

    private static InternalQuery statement(FrozenQuery source, String sql) {
        return SourceStatements.of(source, sql).with(PROPERTIES);
    }

    /** Runs the work, and sorts its failures into those that another attempt may cure and those that it cannot. */
    private <T> T translated(Supplier<T> work) {
        try {
            return work.get();
        } catch (TrinoException e) {
            throw SourceFailures.translate(e, engine().causesOf(e));
        }
    }
}
