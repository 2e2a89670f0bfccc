package dev.weft.training.input.scan;

import com.google.common.primitives.Longs;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.TemporaryFile;
import dev.weft.store.FileRef;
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
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Keeps the held-out rows of lowest rank that this node sees. A row's rank is a seeded hash of its values, so the lowest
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

    private final SourceScan.Hold hold;

    /** By rank, and then by digest, since different rows can share a rank. */
    private final NavigableMap<Long, Map<Long, Kept>> kept = new TreeMap<>();

    private final TemporaryFile values;
    private volatile long rankMax;

    HoldoutCollector(SourceScan.Hold hold, Path temporary) {
        this.hold = hold;
        this.rankMax = hold.rankMax();
        values = new TemporaryFile(temporary);
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        ExampleReader examples = new ExampleReader(hold.encoding(), columns);
        long salt = RowHashes.combine(SALT, hold.seed());
        return page -> {
            long[] contents = RowHashes.ofEach(page);
            for (int row = 0; row < page.size(); row++) {
                long rank = RowHashes.combine(salt, page.ofThisCopy(contents[row], row));
                if (rank <= rankMax && examples.isHeldOut(page, row)) {
                    byte[] stored = StoredRows.write(columns, page, row);
                    keep(rank, RowHashes.digest(ByteBuffer.wrap(stored)), stored);
                }
            }
        };
    }

    private synchronized void keep(long rank, long digest, byte[] row) {
        kept.computeIfAbsent(rank, _ -> HashMap.newHashMap(1)).computeIfAbsent(digest, _ -> append(row)).copies++;
        if (kept.size() > hold.rows()) {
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
