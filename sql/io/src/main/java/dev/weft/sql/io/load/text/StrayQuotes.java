package dev.weft.sql.io.load.text;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Recognises a record that is really several rows, from a program that quotes nothing: one field happens to begin with a quote, and
 * one in a later row to end with an inch mark.
 */
final class StrayQuotes {
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    private StrayQuotes() {}

    /** @param record of several lines, with as many fields as the header */
    static boolean joinRows(String record, int width, char delimiter) {
        int open = record.indexOf('"');
        int close = record.lastIndexOf('"');
        // Any further quote shows a writer that knows how to quote. A field alone gives nothing to compare.
        if (CharMatcher.is('"').countIn(record) != 2
                || CharMatcher.is(delimiter).matchesAllOf(record.substring(0, open) + record.substring(close + 1))) {
            return false;
        }
        List<List<String>> lines = record.lines()
                .filter(line -> !line.isBlank())
                .map(Splitter.on(delimiter)::splitToList)
                .toList();
        return lines.getFirst().size() >= width
                && lines.stream().skip(1).allMatch(line -> line.size() == width)
                && (delimiter == '\t' || !isProse(open, lines, width));
    }

    /** A comma in a sentence has a space after it, and the words before it are unlike the values of a column of numbers. */
    private static boolean isProse(int open, List<List<String>> lines, int width) {
        int quoted = (int) lines.getFirst().stream()
                .takeWhile(field -> !field.contains("\""))
                .count();
        List<String> own = open > 0 ? lines.getFirst() : lines.getLast();
        boolean spaced = lines.stream()
                .filter(line -> !line.equals(own))
                .anyMatch(line -> line.stream().skip(1).allMatch(field -> field.startsWith(" ")));
        return (spaced && !own.get(1).startsWith(" "))
                || (width == 2
                        && IntStream.range(0, width)
                                .filter(column -> column != quoted)
                                .anyMatch(column -> lines.stream()
                                        .anyMatch(line -> DIGIT.matchesAnyOf(line.get(column))
                                                != DIGIT.matchesAnyOf(own.get(column)))));
    }
}
