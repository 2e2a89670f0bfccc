package dev.weft.sql.models.tables;

import static dev.weft.sql.models.matrix.MatrixType.MATRIX;
import static dev.weft.sql.models.tables.Predicates.admits;
import static io.trino.spi.type.BigintType.BIGINT;

import com.google.common.collect.AbstractIterator;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.membership.Member;
import dev.weft.language.Slot;
import dev.weft.sql.models.matrix.MatrixValues;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.RowSource;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.store.Store;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.encoding.KeyEncoder;
import dev.weft.training.version.RowCursor;
import dev.weft.training.version.StoredShard;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.predicate.TupleDomain;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A family of keyed tables in one version, with a row for each key that training has met. Its block has one row. */
final class KeyedRowsTable {
    static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("version", BIGINT),
            new ColumnMetadata("layer", BIGINT),
            new ColumnMetadata(TableGuard.KEY_COLUMN, BIGINT),
            new ColumnMetadata("block", MATRIX));

    private static final long PART_BYTES = 64 << 20;
    private static final int PAGE_ELEMENTS = 1 << 17;

    private KeyedRowsTable() {}

    static ProvidedTable of(Store store, long version, List<StoredShard> shards, Predicate<Slot> wanted) {
        List<VersionScan.Rows> scans = shards.stream()
                .filter(shard -> !shard.runs().isEmpty())
                .flatMap(shard -> shard.slots().stream()
                        .filter(wanted)
                        .map(slot -> new VersionScan.Rows(version, shard, slot, shard.buckets())))
                .toList();
        return new ProvidedTable.Distributed(
                COLUMNS,
                scans.stream().mapToLong(scan -> scan.shard().keys()).sum(),
                scans.stream().mapToLong(scan -> scan.shard().bytes()).sum(),
                predicate -> scans.stream()
                        .filter(scan -> isWanted(scan, predicate))
                        .flatMap(scan -> parts(store, scan))
                        .toList());
    }

    static ConnectorPageSource read(Store store, VersionScan.Rows scan, List<ColumnMetadata> columns) {
        Rect part = new Rect(Span.of(1), scan.shard().columnsOf(scan.slot()));
        boolean wantsBlocks =
                columns.stream().anyMatch(column -> column.getName().equals("block"));
        RowCursor cursor = scan.shard().rows(store, scan.buckets());
        Iterator<RowSource.Row> rows = new AbstractIterator<>() {
            @Override
            protected RowSource.Row computeNext() {
                if (!cursor.next()) {
                    return endOfData();
                }
                long id = KeyEncoder.idOf(cursor.key());
                Object block = wantsBlocks ? MatrixValues.toSlice(cursor.row().window(part)) : null;
                return column -> switch (column) {
                    case "version" -> scan.version();
                    case "layer" -> BlockTable.layerOf(scan.slot());
                    case "block" -> block;
                    default -> id;
                };
            }
        };
        return new RowSource(
                columns, rows, Math.clamp(PAGE_ELEMENTS / part.cols().length(), 1, 4096));
    }

    private static boolean isWanted(VersionScan.Rows scan, TupleDomain<String> predicate) {
        Long layer = BlockTable.layerOf(scan.slot());
        return admits(predicate, "version", scan.version(), scan.version())
                && (layer == null || admits(predicate, "layer", layer, layer));
    }

    /** Divides a scan into parts. They run where the shard's oldest {@code StoredRun} is, since that is the largest. */
    private static Stream<WorkUnit> parts(Store store, VersionScan.Rows scan) {
        List<String> holders = store.holders(scan.shard().runs().getLast().file()).stream()
                .map(Member::id)
                .toList();
        Span all = scan.buckets();
        int count = Math.clamp(scan.shard().bytes() / PART_BYTES, 1, all.length());
        IntUnaryOperator border = part -> all.from() + (int) ((long) all.length() * part / count);
        return IntStream.range(0, count)
                .mapToObj(part -> new Span(border.applyAsInt(part), border.applyAsInt(part + 1)))
                .map(buckets -> WorkUnit.near(
                        holders, Json.write(new VersionScan.Rows(scan.version(), scan.shard(), scan.slot(), buckets))));
    }
}
