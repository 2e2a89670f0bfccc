package dev.weft.training.input.scan;

import java.util.List;

/**
 * How a source is divided, so that each of its rows is in one part: into slices, or else by the files of some tables.
 *
 * @param slices a query for each
 * @param tables the rows that the source makes of different files of these add up to the whole
 * @param shares into how many parts their files are divided
 */
public record SourceCut(List<String> slices, List<String> tables, int shares) {
    public static SourceCut into(List<String> slices) {
        return new SourceCut(slices, List.of(), 1);
    }

    int parts() {
        return slices.size() * shares;
    }
}
