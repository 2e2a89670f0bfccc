package dev.weft.training.version;

import dev.weft.language.KeyBuckets;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import java.lang.foreign.MemorySegment;
import java.util.Objects;

/**
 * Reads the rows that count in a {@link StoredRun}, several pages at a time. The pages lie on the heap, since a cursor may be
 * abandoned anywhere, and the collector is in no hurry to free native memory.
 */
final class RunCursor implements RowCursor {
    private static final long READ_BYTES = 512 << 10;

    private final Store store;
    private final StoredRun run;
    private final int pagesPerRead;
    private final Matrix current;
    private MemorySegment buffer;
    private Span buffered = Span.of(0);
    private long pageStart;
    private int page;
    private int row = -1;
    private long key;

    RunCursor(Store store, StoredRun run) {
        this.store = store;
        this.run = run;
        this.pagesPerRead = Math.clamp(READ_BYTES / (StoredRun.PAGE_ROWS * run.rowBytes()), 1, run.pages());
        this.current = Matrix.zeros(1, run.width());
    }

    @Override
    public boolean next() {
        if (buffer == null) {
            Objects.checkFromToIndex(0, run.positionOf(run.pages()), run.file().size());
            buffer = MemorySegment.ofArray(new byte[Math.toIntExact(run.positionOf(pagesPerRead))]);
            if (run.buckets().from() > run.written().from()) {
                page = Math.max(
                        0,
                        KeyBuckets.among(run.readFirstKeys(store), run.buckets())
                                        .from()
                                - 1);
            }
        }
        while (advance()) {
            if (KeyBuckets.of(key) >= run.buckets().from()) {
                return KeyBuckets.of(key) < run.buckets().to();
            }
        }
        return false;
    }

    @Override
    public long key() {
        return key;
    }

    @Override
    public Matrix row() {
        long start = pageStart + (long) run.rowsOf(page) * Long.BYTES + (long) row * run.width() * Float.BYTES;
        MemorySegment.copy(buffer, start, current.data(), 0, (long) run.width() * Float.BYTES);
        return current;
    }

    private boolean advance() {
        if (++row == run.rowsOf(page)) {
            row = 0;
            page++;
        }
        if (page >= run.pages()) {
            return false;
        }
        if (page >= buffered.to()) {
            buffered = new Span(page, Math.min(run.pages(), page + pagesPerRead));
            long bytes = run.positionOf(buffered.to()) - run.positionOf(page);
            store.read(
                    run.file(), run.positionOf(page), buffer.asSlice(0, bytes).asByteBuffer());
        }
        pageStart = run.positionOf(page) - run.positionOf(buffered.from());
        key = buffer.get(StoredRun.KEY, pageStart + (long) row * Long.BYTES);
        return true;
    }
}
