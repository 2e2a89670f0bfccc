package dev.weft.training.input.scan;

import dev.weft.training.input.order.RepeatedRows;
import java.util.List;

/**
 * What one node found in a {@link SourceScan.Count}.
 *
 * @param rows all rows that can be trained on
 * @param suspects the different rows that have one of the hashes that were asked for
 */
public record CountResult(long rows, List<RepeatedRows.Tally> suspects) {}
