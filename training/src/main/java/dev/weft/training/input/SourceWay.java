package dev.weft.training.input;

/**
 * How a scan reads a source.
 *
 * @param words a clause for people
 * @param bytes the values that it reads of the tables, or 0 if the source is too small to estimate
 */
public record SourceWay(String words, double bytes) {
    public static final SourceWay WHOLE = new SourceWay("the query runs on all rows", 0);
}
