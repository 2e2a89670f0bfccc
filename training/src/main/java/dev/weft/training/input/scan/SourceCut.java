package dev.weft.training.input.scan;

import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * How a source is divided, so that each of its rows is in one part: into slices, or else by the files of some tables.
 *
 * @param slices a query for each
 * @param tables the rows that the source makes of different files of these add up to the whole
 * @param shares into how many parts their files are divided
 * @param stages if there are any, each slice is the whole query, on one of their buckets
 */
public record SourceCut(List<String> slices, List<String> tables, int shares, Optional<SourceStages> stages) {
    public SourceCut(List<String> slices, List<String> tables, int shares) {
        this(slices, tables, shares, Optional.empty());
    }

    public static SourceCut after(SourceStages stages, String query) {
        return new SourceCut(Collections.nCopies(stages.buckets(), query), List.of(), 1, Optional.of(stages));
    }

    public static SourceCut into(List<String> slices) {
        return new SourceCut(slices, List.of(), 1);
    }

    int parts() {
        return slices.size() * shares;
    }
}
