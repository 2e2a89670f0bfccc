package dev.weft.training.input.scan;

import dev.weft.store.FileRef;
import java.util.List;
import java.util.Optional;

/**
 * The steps that come before a source's joins. Each reads some tables once, and copies the rows that can matter into files of the store,
 * in one bucket for each slice. The slices then read those files in place of the tables. See journal/drawing-before-the-join.md.
 *
 * <p>Branches, choices, links and partitions are numbers that only the {@link SourceEngine} understands.
 *
 * @param outline tells whether those numbers still mean the same
 * @param files for each stage, once it is done
 */
public record SourceStages(String outline, List<Stage> stages, int buckets, List<List<FileRef>> files) {
    /**
     * @param shares into how many parts the files of the tables are divided
     * @param choice present if it keeps only the {@link WantedRows}
     * @param linkTo present if it keeps only the rows with a key that an earlier stage has noted
     * @param linksFrom those for which it notes the keys of its rows, each in a slot after the buckets
     * @param partition without one, all its rows are in the first bucket, which every slice reads
     */
    public record Stage(
            int branch,
            List<String> tables,
            int shares,
            Optional<Integer> choice,
            Optional<Integer> linkTo,
            List<Integer> linksFrom,
            Optional<Integer> partition) {}

    SourceStages withFiles(List<List<FileRef>> done) {
        return new SourceStages(outline, stages, buckets, done);
    }
}
