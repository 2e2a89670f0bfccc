package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.store.FileWriter;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Hashes every row, encodes those that fall in the window, and reports a {@link DrawResult}. */
final class DrawCollector implements ScanCollector {
    /** A lane hands on its records when it has this many, or this many bytes of them. */
    private static final int RECORDS_HELD_MAX = 1024;

    private static final int BYTES_HELD_MAX = 256 << 10;

    private final SourceScan.Draw draw;
    private final Shuffle shuffle;
    private final SegmentRange segmentRange;
    private final SpoolPieceWriter piece;
    private final AtomicLong rows = new AtomicLong();
    private final Set<Integer> repeatsSeen = ConcurrentHashMap.newKeySet();
    private final long[] segmentRows;
    private final LongStream.Builder census = LongStream.builder();
    private long rowsBefore;

    DrawCollector(SourceScan.Draw draw, Path spillPath) {
        this.draw = draw;
        shuffle = draw.shuffle();
        segmentRange = draw.window();
        piece = new SpoolPieceWriter(spillPath, segmentRange.size());
        segmentRows = new long[segmentRange.size()];
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        return new Lane(new ExampleReader(draw.encoding(), columns));
    }

    /** Does all the work on a row without a lock, and adds its counts to the node's when it finishes. */
    private final class Lane implements ScanLane {
        private final ExampleReader reader;
        private final long[] laneSegmentRows = new long[segmentRange.size()];
        private final LongStream.Builder laneCensus = LongStream.builder();
        private final ByteSink payload = new ByteSink();
        private final ByteSink records = new ByteSink();
        private final int[] slots = new int[RECORDS_HELD_MAX];
        private final int[] ends = new int[RECORDS_HELD_MAX];
        private int held;
        private long laneRowsBefore;

        Lane(ExampleReader reader) {
            this.reader = reader;
        }

        @Override
        public void add(RowPage page) {
            int[] usable = new int[page.size()];
            int count = 0;
            for (int row = 0; row < page.size(); row++) {
                if (reader.isUsable(page, row)) {
                    usable[count++] = row;
                }
            }
            if (rows.addAndGet(count) > draw.rowsMax()) {
                return;
            }
            long[] contents = RowHashes.ofEach(page);
            ThreadLocalRandom random = ThreadLocalRandom.current();
            for (int index = 0; index < count; index++) {
                int row = usable[index];
                long content = contents[row];
                if (draw.censusRate() > 0 && random.nextDouble() < draw.censusRate()) {
                    laneCensus.add(content);
                }
                int repeat = draw.repeats().indexOf(content, () -> reader.digest(page, row));
                if (repeat < 0) {
                    dealSingle(page, row, content);
                } else if (repeatsSeen.add(repeat)) {
                    dealRepeated(
                            page,
                            row,
                            draw.repeats().distinctContent(repeat),
                            draw.repeats().copies()[repeat]);
                }
            }
        }

        private void dealSingle(RowPage page, int row, long content) {
            for (long pass = segmentRange.firstPass(shuffle); pass <= segmentRange.lastPass(shuffle); pass++) {
                long slot = segmentRange.slotOf(shuffle, pass, shuffle.segmentOf(pass, content, 0));
                if (slot < 0) {
                    laneRowsBefore++;
                } else if (slot < segmentRange.size()) {
                    laneSegmentRows[(int) slot]++;
                    spool(page, row, content, (int) slot, 0);
                }
            }
        }

        private void dealRepeated(RowPage page, int row, long content, long copies) {
            Map<Integer, Long> copiesBySlot = new HashMap<>();
            segmentRange.deal(shuffle, content, copies, (slot, dealt) -> {
                if (slot >= 0) {
                    copiesBySlot.merge(slot, dealt, Long::sum);
                }
            });
            copiesBySlot.forEach((slot, dealt) -> spool(page, row, content, slot, Math.toIntExact(dealt)));
        }

        private void spool(RowPage page, int row, long content, int slot, int copies) {
            payload.clear();
            reader.write(draw.payload(), page, row, payload);
            SpoolPiece.writeRecord(content, copies, payload, records);
            slots[held] = slot;
            ends[held++] = records.size();
            if (held == RECORDS_HELD_MAX || records.size() >= BYTES_HELD_MAX) {
                handOn();
            }
        }

        private void handOn() {
            piece.add(records, slots, ends, held);
            records.clear();
            held = 0;
        }

        @Override
        public void finish() {
            handOn();
            synchronized (DrawCollector.this) {
                rowsBefore += laneRowsBefore;
                Arrays.setAll(segmentRows, slot -> segmentRows[slot] + laneSegmentRows[slot]);
                laneCensus.build().forEach(census);
            }
        }
    }

    @Override
    public synchronized byte[] report() {
        long[] hashes = census.build().toArray();
        ByteBuffer bytes = ByteBuffer.allocate(hashes.length * Long.BYTES);
        bytes.asLongBuffer().put(hashes);
        return Json.toBytes(new DrawResult(rows.get(), rowsBefore, segmentRows, !piece.isEmpty(), bytes.array()));
    }

    SpoolPiece seal(FileWriter file) throws IOException {
        return piece.writeTo(file);
    }

    @Override
    public void close() {
        piece.close();
    }
}
