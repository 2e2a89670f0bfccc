package dev.weft.training.input.spool;

import dev.weft.training.input.order.Window;
import dev.weft.training.input.scan.DrawCounts;
import java.util.List;

/** The positions of a model's order, from one up to another, whose examples are all in some windows. */
record Coverage(long from, long to) {
    /** Callers can still add to it. */
    static final long ENDLESS = Long.MAX_VALUE / 2;

    static Coverage of(Blend blend, List<Window> windows, DrawCounts counts) {
        long from = blend.mix().from();
        long to = ENDLESS;
        for (int at = 0; at < windows.size(); at++) {
            if (!windows.get(at).servesEveryPass()) {
                int own = at;
                long start = startOf(own, blend, windows, counts);
                long end = start + counts.inside()[own];
                from = Math.max(from, blend.mix().firstWhere((stratum, given) -> stratum == own && given >= start));
                to = Math.min(to, blend.mix().firstWhere((stratum, given) -> stratum == own && given > end) - 1);
            }
        }
        return new Coverage(from, to);
    }

    /** Where a stratum's window begins, in the stratum's own order. */
    static long startOf(int stratum, Blend blend, List<Window> windows, DrawCounts counts) {
        Window window = windows.get(stratum);
        return window.segments().firstPass(window.shuffle()) * blend.examples()[stratum] + counts.before()[stratum];
    }

    boolean has(int batchSize, long iteration) {
        return from <= (iteration - 1) * batchSize && iteration * batchSize <= to;
    }
}
