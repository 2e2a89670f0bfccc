package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;

/**
 * What {@code CREATE MODEL} found in one column of its source, and what it made of it.
 *
 * @param role {@code feature}, {@code label}, {@code id} or {@code weight}
 * @param encoding in words
 * @param inputs how many of the network's inputs it becomes
 * @param nullShare of the rows that have a label; for the label itself, of all rows
 * @param otherShare of the rows, or of a bag's terms, whose value has no input of its own
 * @param distribution of a feature's values, if one was recorded
 * @param elements of a feature's vectors, if they were recorded
 */
public record ColumnReport(
        SourceColumn column,
        String role,
        String encoding,
        int inputs,
        double nullShare,
        Optional<Double> otherShare,
        Optional<String> warning,
        Optional<Distribution> distribution,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<ElementSpread> elements) {
    /** This report with one more warning. */
    public ColumnReport warningOf(String more) {
        String all = warning.map(first -> first + ". " + more).orElse(more);
        return new ColumnReport(
                column, role, encoding, inputs, nullShare, otherShare, Optional.of(all), distribution, elements);
    }

    /** This report, for a column that is encoded in another way than its own fit would choose. */
    public ColumnReport encodedAs(String words, int width) {
        return new ColumnReport(column, role, words, width, nullShare, otherShare, warning, distribution, elements);
    }
}
