package dev.weft.training.input.scan;

import com.google.common.primitives.Longs;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.TemporaryFile;
import dev.weft.store.FileRef;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Keeps the rows of lowest rank that this node sees. A row's rank is a seeded hash of its values, so the lowest
 * of all nodes are a uniform sample that does not depend on where or in what order the rows were read. Copies are
 * numbered, and so have ranks of their own. The values wait in a temporary file.
 */
final class HoldoutCollector implements ScanCollector {
    /** Keeps the ranks unrelated to the split and to the order of the examples, which come from the same hashes. */
    private static final long SALT = 0x7261_6E6BL;
    /** A file is scored in one call, on one thread. */
    private static final int FILE_ROWS_MAX = 512;

    private static final int FILE_BYTES_MAX = 4 << 20;

    private static final class Kept {
        ScratchExtent extent;
        long copies;
    }

    private final SourceScan.Lowest task;

    /** By rank, and then by digest, since different rows can share a rank. */
    private final NavigableMap<Long, Map<Long, Kept>> kept = new TreeMap<>();

    private final TemporaryFile values;
    private volatile long rankMax;

    HoldoutCollector(SourceScan.Lowest task, Path temporary) {
        this.task = task;
        this.rankMax = task.rankMax();
        values = new TemporaryFile(temporary);
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        return switch (task) {
            case SourceScan.Hold hold -> open(hold, columns);
            case SourceScan.Sample sample -> open(sample, columns);
        };
    }

    private ScanLane open(SourceScan.Sample sample, List<SourceColumn> columns) {
        return page -> {
            boolean[] wanted = new boolean[page.size()];
            sample.wanted().forEach((name, values) -> {
                int position = SourceColumn.positionOf(name, columns);
                markRowsWith(values, columns.get(position), page.column(position), wanted);
            });
            long[] contents = RowHashes.ofEach(page);
            for (int row = 0; row < page.size(); row++) {
                long rank = (RowHashes.combine(SALT, contents[row]) >>> 1) + (wanted[row] ? Long.MIN_VALUE : 0);
                if (rank <= rankMax) {
                    keep(rank, StoredRows.write(columns, page, row));
                }
            }
        };
    }

    private static void markRowsWith(Set<String> values, SourceColumn column, Cells cells, boolean[] marks) {
        IntStream.range(0, marks.length).filter(row -> !cells.isNull(row)).forEach(row -> {
            if (column.kind() == SourceColumn.Kind.BAG) {
                cells.terms(row, (term, _) -> marks[row] |= values.contains(term));
            } else {
                marks[row] |= values.contains(cells.text(row));
            }
        });
    }

    private ScanLane open(SourceScan.Hold hold, List<SourceColumn> columns) {
        ExampleReader examples = new ExampleReader(hold.encoding(), columns);
        long salt = RowHashes.combine(SALT, hold.seed());
        return page -> {
            long[] contents = RowHashes.ofEach(page);
            for (int row = 0; row < page.size(); row++) {
                long rank = RowHashes.combine(salt, page.ofThisCopy(contents[row], row));
                if (rank <= rankMax && examples.isHeldOut(page, row)) {
                    keep(rank, StoredRows.write(columns, page, row));
                }
            }
        };
    }

    private void keep(long rank, byte[] row) {
        keep(rank, RowHashes.digest(ByteBuffer.wrap(row)), row);
    }

    private synchronized void keep(long rank, long digest, byte[] row) {
        kept.computeIfAbsent(rank, _ -> HashMap.newHashMap(1)).computeIfAbsent(digest, _ -> append(row)).copies++;
        if (kept.size() > task.rows()) {
            kept.pollLastEntry();
            rankMax = kept.lastKey();
        }
    }

    private Kept append(byte[] row) {
        try {
            Kept place = new Kept();
            place.extent = ScratchExtent.of(values.size(), ByteBuffer.wrap(row));
            values.write(values.size(), ByteBuffer.wrap(row));
            return place;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write held-out rows to disk: " + e.getMessage(), e);
        }
    }

    /** Reports nothing. The gateway asks for the ranks afterwards, when it knows which can still matter. */
    @Override
    public byte[] report() {
        return Json.toBytes(true);
    }

    synchronized long[] ranksUpTo(long bound) {
        return Longs.toArray(kept.headMap(bound, true).keySet());
    }

    synchronized List<FileRef> seal(long bound, Function<ByteBuffer, FileRef> writeFile) throws IOException {
        List<FileRef> files = new ArrayList<>();
        List<Kept> rows = kept.headMap(bound, true).values().stream()
                .flatMap(alike -> alike.values().stream())
                .toList();
        for (int first = 0, next = 0; first < rows.size(); first = next) {
            int bytes = 0;
            while (next < rows.size() && next - first < FILE_ROWS_MAX && bytes < FILE_BYTES_MAX) {
                bytes += Long.BYTES + rows.get(next++).extent.length();
            }
            files.add(writeFile.apply(read(rows.subList(first, next), ByteBuffer.allocate(bytes))));
        }
        return files;
    }

    private ByteBuffer read(List<Kept> rows, ByteBuffer into) throws IOException {
        for (Kept row : rows) {
            into.putLong(row.copies).put(row.extent.readFrom(values));
        }
        return into.flip();
    }

    @Override
    public void close() {
        values.close();
    }
}
