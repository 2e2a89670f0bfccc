package dev.weft.training.input.scan;

import java.util.ArrayList;
import java.util.List;

/** The units of a scan, one for each part of the cut. */
record ScanPlan(SourceScan.Task task, SourceCut cut) {
    int units() {
        return cut.parts();
    }

    ScanPlan after(SourceStages done) {
        return new ScanPlan(task, SourceCut.after(done, cut.slices().getFirst()));
    }

    /** Neighbouring shares of files are read by one query. */
    List<SourcePart> queriesOf(int from, int to) {
        List<SourcePart> queries = new ArrayList<>();
        for (int unit = from, next; unit < to; unit = next) {
            int slice = unit / cut.shares();
            int first = slice * cut.shares();
            next = Math.min(to, first + cut.shares());
            queries.add(new SourcePart(cut, slice, unit - first, next - first));
        }
        return queries;
    }
}
