package dev.weft.server.shell;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jline.utils.WCWidth;

/** Prints rows under a header, with numbers aligned to the right. A value may span several lines. */
public final class AlignedTable {
    private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');

    private final List<String> names;
    private final List<List<Object>> rows;
    private final int[] widths;
    private final boolean[] numeric;

    public AlignedTable(List<String> names, List<List<Object>> rows) {
        this.names = names;
        this.rows = rows;
        widths = names.stream().mapToInt(AlignedTable::width).toArray();
        numeric = new boolean[names.size()];
        for (List<Object> row : rows) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], width(ClientValues.text(row.get(column))));
                numeric[column] |= row.get(column) instanceof Number;
            }
        }
    }

    public void print(PrintWriter out) {
        print(names, out);
        out.println(
                Arrays.stream(widths).mapToObj(width -> "-".repeat(width + 2)).collect(joining("+")));
        rows.forEach(row -> print(row, out));
    }

    private void print(List<?> row, PrintWriter out) {
        List<List<String>> cells =
                row.stream().map(value -> lines(ClientValues.text(value))).toList();
        int height = Math.max(1, cells.stream().mapToInt(List::size).max().orElse(0));
        for (int line = 0; line < height; line++) {
            var joined = new StringJoiner(" | ", " ", "");
            for (int column = 0; column < widths.length; column++) {
                String text =
                        line < cells.get(column).size() ? cells.get(column).get(line) : "";
                String padding = " ".repeat(widths[column] - width(text));
                joined.add(numeric[column] ? padding + text : text + padding);
            }
            out.println(joined.toString().stripTrailing());
        }
    }

    private static List<String> lines(String text) {
        return PRINTABLE_ASCII.matchesAllOf(text) ? List.of(text) : text.lines().toList();
    }

    private static int width(String text) {
        if (PRINTABLE_ASCII.matchesAllOf(text)) {
            return text.length();
        }
        return text.lines()
                .mapToInt(line -> line.codePoints()
                        .map(c -> Math.max(0, WCWidth.wcwidth(c)))
                        .sum())
                .max()
                .orElse(0);
    }
}
