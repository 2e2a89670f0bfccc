package dev.weft.sql.models.tables;

import static dev.weft.sql.models.matrix.MatrixType.MATRIX;
import static dev.weft.sql.models.tables.Predicates.admits;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.collect.Iterables;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.membership.Member;
import dev.weft.language.Slot;
import dev.weft.language.network.Minimization;
import dev.weft.sql.models.matrix.MatrixValues;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.RowSource;
import dev.weft.sql.spi.table.RowSource.Row;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.UnreadableFileException;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.StoredTile;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.ArrayType;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A table such as {@code m.weights}, which shows some of a version's state with one row for each stored block. */
final class BlockTable {
    static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("version", BIGINT),
            new ColumnMetadata("layer", BIGINT),
            new ColumnMetadata("row_block", BIGINT),
            new ColumnMetadata("col_block", BIGINT),
            new ColumnMetadata("row_offset", BIGINT),
            new ColumnMetadata("col_offset", BIGINT),
            new ColumnMetadata("block", MATRIX));

    static final List<ColumnMetadata> OPTIMIZER_COLUMNS =
            with(new ColumnMetadata("parameter", VARCHAR), new ColumnMetadata("moment", BIGINT));

    /** The columns for a family that has more indices than the one that {@code layer} shows. */
    static final List<ColumnMetadata> INDEXED_COLUMNS = with(new ColumnMetadata("indices", new ArrayType(BIGINT)));

    private static final long PART_BYTES = 64 << 20;
    private static final long PAGE_BYTES = 512 << 10;
    private static final int PAGE_ROWS_MAX = 4096;

    record Moment(String parameter, long number) {
        static Optional<Moment> of(Slot slot) {
            return Stream.of(1, 2)
                    .flatMap(
                            number -> Minimization.parameterOf(slot.family(), number)
                                    .map(parameter -> new Moment(parameter, number))
                                    .stream())
                    .findFirst();
        }
    }

    private BlockTable() {}

    static ProvidedTable of(Store store, List<ColumnMetadata> columns, long version, List<StoredTile> tiles) {
        long blocks = tiles.stream()
                .mapToLong(
                        tile -> Math.ceilDiv(tile.rect().bytes(), tile.block().bytes()))
                .sum();
        long bytes = tiles.stream().mapToLong(tile -> tile.rect().bytes()).sum();
        return new ProvidedTable.Distributed(
                columns, blocks, bytes, predicate -> parts(store, version, tiles, predicate));
    }

    private static List<WorkUnit> parts(
            Store store, long version, List<StoredTile> tiles, TupleDomain<String> predicate) {
        Map<FileRef, List<VersionScan.Piece>> byFile = new LinkedHashMap<>();
        for (StoredTile tile : tiles) {
            if (admits(predicate, "version", version, version) && isWanted(tile.slot(), predicate)) {
                pieces(tile)
                        .filter(piece -> isWanted(piece.rect(), tile.block(), predicate))
                        .forEach(piece -> byFile.computeIfAbsent(tile.file(), _ -> new ArrayList<>())
                                .add(piece));
            }
        }
        List<WorkUnit> parts = new ArrayList<>();
        byFile.forEach((file, pieces) -> {
            List<String> holders = store.holders(file).stream().map(Member::id).toList();
            int from = 0;
            long bytes = 0;
            for (int to = 1; to <= pieces.size(); to++) {
                bytes += pieces.get(to - 1).rect().bytes();
                if (bytes >= PART_BYTES / 2 || to == pieces.size()) {
                    parts.add(WorkUnit.near(
                            holders, Json.write(new VersionScan.Blocks(version, pieces.subList(from, to)))));
                    from = to;
                    bytes = 0;
                }
            }
        });
        return parts;
    }

    private static Stream<VersionScan.Piece> pieces(StoredTile tile) {
        long bandBytes = (long) tile.block().rows() * tile.rect().cols().length() * Float.BYTES;
        int bands = Math.clamp(
                PART_BYTES / bandBytes, 1, Integer.MAX_VALUE / tile.block().rows());
        return new BlockShape(bands * tile.block().rows(), tile.block().cols())
                .bands(tile.rect(), tile.rect()).stream()
                        .map(rows -> new VersionScan.Piece(
                                tile, new Rect(rows, tile.rect().cols())));
    }

    static ConnectorPageSource read(
            Store store, VersionScan.Blocks scan, List<ColumnMetadata> columns, TupleDomain<String> predicate) {
        Iterable<Row> rows = Iterables.concat(Iterables.transform(scan.pieces(), piece -> {
            StoredTile tile = piece.tile();
            List<Span> blockColumns = tile.block().columns(tile.rect(), piece.rect());
            return Iterables.concat(Iterables.transform(
                    tile.block().bands(tile.rect(), piece.rect()),
                    band -> blockColumns.stream()
                            .map(cols -> new Rect(band, cols))
                            .filter(block -> isWanted(block, tile.block(), predicate))
                            .map(block -> row(store, scan.version(), tile, block))
                            .toList()));
        }));
        long blockBytes = scan.pieces().getFirst().tile().block().bytes();
        return new RowSource(columns, rows.iterator(), Math.clamp(PAGE_BYTES / blockBytes, 1, PAGE_ROWS_MAX));
    }

    private static Row row(Store store, long version, StoredTile tile, Rect block) {
        return column -> switch (column) {
            case "version" -> version;
            case "layer" -> layerOf(tile.slot());
            case "indices" ->
                tile.slot().indices().stream().map(Integer::longValue).toList();
            case "parameter" -> Moment.of(tile.slot()).orElseThrow().parameter;
            case "moment" -> Moment.of(tile.slot()).orElseThrow().number;
            case "row_block" -> (long) block.rows().from() / tile.block().rows();
            case "col_block" -> (long) block.cols().from() / tile.block().cols();
            case "row_offset" -> (long) block.rows().from();
            case "col_offset" -> (long) block.cols().from();
            case "block" -> MatrixValues.toSlice(values(store, version, tile, block));
            default -> throw new IllegalArgumentException(column);
        };
    }

    private static Matrix values(Store store, long version, StoredTile tile, Rect block) {
        MemorySegment memory = MemorySegment.ofArray(new float[(int) block.elements()]);
        Matrix values = new Matrix(
                memory,
                block.rows().length(),
                block.cols().length(),
                block.cols().length());
        try {
            tile.read(store, block, values);
        } catch (UnreadableFileException e) {
            throw new StoreException(
                    e.reason(),
                    "Cannot read %s %s of version %d. %s".formatted(tile.slot(), block, version, e.getMessage()),
                    e);
        }
        return values;
    }

    /** The first index after the iteration's, or null. */
    static Long layerOf(Slot slot) {
        return slot.indices().isEmpty() ? null : Long.valueOf(slot.indices().getFirst());
    }

    private static boolean isWanted(Slot slot, TupleDomain<String> predicate) {
        Long layer = layerOf(slot);
        return (layer == null || admits(predicate, "layer", layer, layer))
                && Moment.of(slot)
                        .map(moment -> admits(predicate, "parameter", moment.parameter)
                                && admits(predicate, "moment", moment.number, moment.number))
                        .orElse(true);
    }

    private static boolean isWanted(Rect blocks, BlockShape block, TupleDomain<String> predicate) {
        return predicate.isAll()
                || (isWanted("row", blocks.rows(), block.rows(), predicate)
                        && isWanted("col", blocks.cols(), block.cols(), predicate));
    }

    private static boolean isWanted(String axis, Span span, int size, TupleDomain<String> predicate) {
        long first = span.from() / size;
        long last = (span.to() - 1) / size;
        return admits(predicate, axis + "_block", first, last)
                && admits(predicate, axis + "_offset", first * size, last * size);
    }

    private static List<ColumnMetadata> with(ColumnMetadata... more) {
        return Stream.concat(COLUMNS.stream(), Stream.of(more)).toList();
    }
}
