package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.store.FileWriter;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/** Hashes every row, encodes the few that fall in the window, and reports what it has {@link DrawResult}. */
final class DrawCollector implements ScanCollector {
    private final SourceScan.Draw draw;
    private final Shuffle shuffle;
    private final SegmentRange segmentRange;
    private final SpoolPieceWriter piece;

    private final long[] segmentRows;
    private final BitSet repeatsSeen = new BitSet();
    private final LongStream.Builder census = LongStream.builder();
    private long rows;
    private long rowsBefore;

    /** Copies of a page's row that belong in a segment. */
    private record Pick(int row, long content, int slot, int copies) {}

    DrawCollector(SourceScan.Draw draw, Path spillPath) {
        this.draw = draw;
        shuffle = draw.shuffle();
        segmentRange = draw.window();
        piece = new SpoolPieceWriter(spillPath, segmentRange.size());
        segmentRows = new long[segmentRange.size()];
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        ExampleReader exampleReader = new ExampleReader(draw.encoding(), columns);
        return page -> add(exampleReader, page);
    }

    /** Hashing and encoding are the work, so they stay outside the lock. */
    private void add(ExampleReader exampleReader, RowPage page) {
        int[] usable = new int[page.size()];
        long[] contents = exampleReader.contents(page);
        int count = 0;
        for (int row = 0; row < page.size(); row++) {
            if (exampleReader.isUsable(page, row)) {
                usable[count] = row;
                contents[count++] = contents[row];
            }
        }
        for (Pick pick : pick(usable, contents, count)) {
            piece.add(
                    pick.slot(),
                    pick.content(),
                    pick.copies(),
                    exampleReader.payload(draw.payload(), page, pick.row()));
        }
    }

    private synchronized List<Pick> pick(int[] usable, long[] contents, int count) {
        List<Pick> picks = new ArrayList<>();
        rows += count;
        if (rows > draw.rowsMax()) {
            return picks;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        for (int index = 0; index < count; index++) {
            long content = contents[index];
            if (random.nextDouble() < draw.censusRate()) {
                census.add(content);
            }
            int repeat = draw.repeats().indexOf(content);
            if (repeat < 0) {
                pickSingle(usable[index], content, picks);
            } else if (!repeatsSeen.get(repeat)) {
                repeatsSeen.set(repeat);
                pickRepeated(usable[index], content, draw.repeats().copies()[repeat], picks);
            }
        }
        return picks;
    }

    private void pickSingle(int row, long content, List<Pick> picks) {
        for (long pass = segmentRange.firstPass(shuffle); pass <= segmentRange.lastPass(shuffle); pass++) {
            long slot = segmentRange.slotOf(shuffle, pass, shuffle.segmentOf(pass, content, 0));
            if (slot < 0) {
                rowsBefore++;
            } else if (slot < segmentRange.size()) {
                segmentRows[(int) slot]++;
                picks.add(new Pick(row, content, (int) slot, 0));
            }
        }
    }

    private void pickRepeated(int row, long content, long copies, List<Pick> picks) {
        Map<Integer, Long> copiesBySlot = new HashMap<>();
        segmentRange.deal(shuffle, content, copies, (slot, dealt) -> {
            if (slot >= 0) {
                copiesBySlot.merge(slot, dealt, Long::sum);
            }
        });
        copiesBySlot.forEach((slot, dealt) -> picks.add(new Pick(row, content, slot, Math.toIntExact(dealt))));
    }

    @Override
    public synchronized byte[] report() {
        long[] hashes = census.build().toArray();
        ByteBuffer bytes = ByteBuffer.allocate(hashes.length * Long.BYTES);
        bytes.asLongBuffer().put(hashes);
        return Json.toBytes(new DrawResult(rows, rowsBefore, segmentRows, !piece.isEmpty(), bytes.array()));
    }

    SpoolPiece seal(FileWriter file) throws IOException {
        return piece.writeTo(file);
    }

    @Override
    public void close() {
        piece.close();
    }
}
