package dev.weft.training.input.spool;

import dev.weft.training.input.order.RepeatedRows;
import dev.weft.training.input.scan.DrawResult;
import dev.weft.training.input.scan.SourceScan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Adds up what the nodes have drawn. */
final class DrawTotals {
    private final SourceScan.Draw draw;

    /** The rows before the window in its first pass, and then those of each segment. */
    private final long[] counts;

    private final List<String> holders = new ArrayList<>();
    private final LongStream.Builder census = LongStream.builder();
    private long rows;

    DrawTotals(SourceScan.Draw draw) {
        this.draw = draw;
        counts = new long[draw.window().size() + 1];
        RepeatedRows repeatedRows = draw.repeats();
        for (int repeat = 0; repeat < repeatedRows.size(); repeat++) {
            draw.window()
                    .deal(
                            draw.shuffle(),
                            repeatedRows.distinctContent(repeat),
                            repeatedRows.copies()[repeat],
                            (slot, copies) -> counts[slot + 1] += copies);
        }
    }

    void add(String node, DrawResult drawResult) {
        rows += drawResult.rows();
        counts[0] += drawResult.rowsBefore();
        for (int slot = 0; slot < drawResult.segmentRows().length; slot++) {
            counts[slot + 1] += drawResult.segmentRows()[slot];
        }
        drawResult.censusHashes().forEach(census);
        if (drawResult.spooled()) {
            holders.add(node);
        }
    }

    long rows() {
        return rows;
    }

    /** The nodes that have spooled something. */
    List<String> holders() {
        return holders;
    }

    long[] census() {
        return census.build().toArray();
    }

    /** See {@link SpoolIndex#starts}. */
    long[] starts() {
        long[] starts = new long[counts.length];
        long position = draw.window().firstPass(draw.shuffle()) * rows;
        for (int index = 0; index < counts.length; index++) {
            position += counts[index];
            starts[index] = position;
        }
        return starts;
    }
}
