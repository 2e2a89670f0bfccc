package dev.weft.sql.models.input;

import com.google.common.collect.Streams;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.query.FileShare;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.QueryEstimate;
import dev.weft.sql.spi.query.Staging;
import dev.weft.store.CopyPlacement;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.StoreStatus;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.TrinoException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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

    private final Store store;
    private volatile @Nullable InternalQueries queries;

    SourceQueries(Store store) {
        this.store = store;
    }

    void connect(InternalQueries queries) {
        this.queries = queries;
    }

    InternalQueries.Description describe(SourceQuery query, Snapshot snapshot, Instant now) {
        try {
            return engine().describe(
                            SourceStatements.of(query, now).with(PROPERTIES).at(snapshot));
        } catch (TrinoException e) {
            throw AttachedFailures.translate(e, engine().causesOf(e)).orElse(e);
        }
    }

    FrozenQuery lasting(FrozenQuery source, SourceQuery written, Lease lease) {
        if (source.attached().filter(attached -> attached.file().isEmpty()).isEmpty()) {
            return source;
        }
        InternalQuery query = statement(source, written.sql());
        List<AttachedSource.QueryColumn> columns = translated(() -> Streams.zip(
                        engine().describe(query).columns().stream(),
                        engine().settingsRead(query).stream(),
                        (column, settings) -> new AttachedSource.QueryColumn(
                                column.getName(), column.getType().getDisplayName(), settings))
                .toList());
        byte[] packed = Json.pack(new AttachedSource(query.frozen().attached(), columns));
        return source.withAttachedIn(store.write(lease, CopyPlacement.table(), ByteBuffer.wrap(packed))
                .ref());
    }

    QueryEstimate estimate(FrozenQuery source, String sql) {
        return translated(() -> engine().estimate(statement(source, sql)));
    }

    void plan(FrozenQuery source, String sql, Staging staging) {
        translated(() -> engine().estimate(statement(source, sql).cutBy(Optional.of(staging))));
    }

    List<SourceColumn> columns(FrozenQuery source) {
        return translated(
                        () -> engine().describe(statement(source, source.query().sql())))
                .columns()
                .stream()
                .map(column -> InputColumns.describe(column.getName(), column.getType()))
                .toList();
    }

    boolean mayHaveOtherRows(FrozenQuery source, int format) {
        return translated(
                () -> engine().mayHaveOtherRows(statement(source, source.query().sql()), format));
    }

    /** The positions of the columns whose values a release of that format computed otherwise. */
    List<Integer> withChangedValues(FrozenQuery source, int format) {
        return translated(() ->
                engine().withChangedValues(statement(source, source.query().sql()), format));
    }

    /** The types that a model's own query had for one job. Those over attached tables were recorded, since the tables may be gone. */
    Map<String, String> typesOf(FrozenQuery written) {
        return AttachedSource.of(written, store)
                .map(attached -> {
                    Map<String, String> types = types(List.of());
                    attached.columns().forEach(column -> types.put(column.name(), column.type()));
                    return types;
                })
                .orElseGet(() -> types(columns(written)));
    }

    /** By name, in any case. */
    static Map<String, String> types(List<SourceColumn> columns) {
        Map<String, String> types = new TreeMap<>(ColumnSpelling.ORDER);
        columns.forEach(column -> types.put(column.name(), column.type()));
        return types;
    }

    long storedRows(FrozenQuery source) {
        return Json.read(source.snapshot(), FrozenTables.class).rows();
    }

    /** It is taken for enough until the store has been measured. */
    long freeDiskBytes() {
        List<StoreStatus.Node> nodes = store.status().nodes();
        return nodes.isEmpty()
                ? Long.MAX_VALUE
                : nodes.stream().mapToLong(StoreStatus.Node::freeBytes).sum();
    }

    boolean isLarge(FrozenQuery source) {
        return (double) storedRows(source) * WIDE_ROW_BYTES > engine().heldBytesMax();
    }

    List<List<Object>> rows(FrozenQuery source, String sql) {
        return rows(source, sql, Optional.empty(), Optional.empty());
    }

    List<List<Object>> rows(FrozenQuery source, String sql, Optional<FileShare> share, Optional<Staging> staging) {
        Map<String, String> properties = new HashMap<>(PROPERTIES);
        if (!isLarge(source)) {
            properties.put(InternalQuery.JOINING_NODES, String.valueOf(InternalQuery.JOINING_NODES_USUAL));
        }
        return translated(() -> engine().rows(
                        statement(source, sql).with(properties).limitedTo(share).cutBy(staging)));
    }

    InternalQueries engine() {
        InternalQueries connected = queries;
        if (connected == null) {
            throw new ClusterException("This node does not serve SQL yet");
        }
        return connected;
    }

    private InternalQuery statement(FrozenQuery source, String sql) {
        InternalQuery query = SourceStatements.of(source, sql).with(PROPERTIES);
        return AttachedSource.of(source, store)
                .map(attached -> query.reading(attached.pinning(query.frozen())))
                .orElse(query);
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
