package dev.weft.training.input.scan;

import java.util.ArrayList;
import java.util.List;

/**
 * The units of a scan: one for each part of the cut, and then those that number copies. These must see all copies of a row, so they read a whole slice.
 *
 * @param numbered the buckets of {@code repeated}, in groups that fit in memory
 */
record ScanPlan(
        SourceScan.Task task, SourceCut cut, RepeatedHashes.Buckets repeated, List<RepeatedHashes.Buckets> numbered) {
    int units() {
        return cut.parts() + cut.slices().size() * numbered.size();
    }

    /** Neighbouring shares of files are read by one query. */
    List<SourcePart> queriesOf(int from, int to) {
        List<SourcePart> queries = new ArrayList<>();
        for (int unit = from, next; unit < to; unit = next) {
            if (unit < cut.parts()) {
                int slice = unit / cut.shares();
                int first = slice * cut.shares();
                next = Math.min(to, first + cut.shares());
                queries.add(new SourcePart(cut, slice, unit - first, next - first, repeated, false));
            } else {
                int number = unit - cut.parts();
                next = unit + 1;
                queries.add(new SourcePart(
                        cut, number / numbered.size(), 0, cut.shares(), numbered.get(number % numbered.size()), true));
            }
        }
        return queries;
    }
}
