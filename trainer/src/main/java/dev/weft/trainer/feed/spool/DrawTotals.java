package dev.weft.trainer.feed.spool;

import dev.weft.trainer.feed.order.Repeats;
import dev.weft.trainer.feed.scan.Drawn;
import dev.weft.trainer.feed.scan.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Adds up what the nodes have drawn. */
final class DrawTotals {
    private final Scan.Draw draw;

    /** The rows before the window in its first pass, and then those of each segment. */
    private final long[] counts;

    private final List<String> holders = new ArrayList<>();
    private final LongStream.Builder census = LongStream.builder();
    private long rows;

    DrawTotals(Scan.Draw draw) {
        this.draw = draw;
        counts = new long[draw.window().size() + 1];
        Repeats repeats = draw.repeats();
        for (int repeat = 0; repeat < repeats.size(); repeat++) {
            draw.window()
                    .deal(
                            draw.shuffle(),
                            repeats.contents()[repeat],
                            repeats.copies()[repeat],
                            (slot, copies) -> counts[slot + 1] += copies);
        }
    }

    void add(String node, Drawn drawn) {
        rows += drawn.rows();
        counts[0] += drawn.rowsBefore();
        for (int slot = 0; slot < drawn.segmentRows().length; slot++) {
            counts[slot + 1] += drawn.segmentRows()[slot];
        }
        drawn.censusHashes().forEach(census);
        if (drawn.spooled()) {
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
