package dev.weft.server.shell;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import dev.weft.sql.io.load.text.CsvFields;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** How rows are printed. Every format streams, so a result may be of any size. */
public enum OutputFormat {
    ALIGNED,
    /** One line for each column, for rows that are wider than the screen. */
    VERTICAL,
    /**
     * CSV with a header. NULL is an empty field and the empty string is {@code ""}, as {@code weft load} reads them.
     */
    CSV,
    /** One JSON object on each line. */
    JSON;

    private static final int ALIGNED_ROWS_MAX = 1000;
    private static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .build());

    /**
     * Prints the result, and returns the number of rows. {@code beforeOutput} runs when the server has begun to answer.
     */
    long print(ResultSet results, PrintWriter out, Runnable beforeOutput) throws SQLException, IOException {
        List<String> names = new ArrayList<>();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
            names.add(results.getMetaData().getColumnLabel(column));
        }
        var values = new ClientValues(results);
        long count = 0;
        boolean more = values.next();
        beforeOutput.run();
        do {
            List<List<Object>> rows = new ArrayList<>();
            for (; more && rows.size() < ALIGNED_ROWS_MAX; more = values.next()) {
                rows.add(values.currentRow());
            }
            print(names, rows, count, out);
            count += rows.size();
        } while (more && !out.checkError());
        return count;
    }

    private void print(List<String> names, List<List<Object>> rows, long before, PrintWriter out) throws IOException {
        switch (this) {
            case ALIGNED -> new AlignedTable(names, rows).print(out);
            case VERTICAL -> {
                for (int row = 0; row < rows.size(); row++) {
                    printVertical(names, rows.get(row), before + row + 1, out);
                }
            }
            case CSV -> {
                if (before == 0) {
                    out.println(csvLine(names));
                }
                rows.forEach(row -> out.println(csvLine(row)));
            }
            case JSON -> {
                for (List<Object> row : rows) {
                    printJson(names, row, out);
                }
            }
        }
    }

    private static void printVertical(List<String> names, List<Object> row, long number, PrintWriter out) {
        int width = names.stream().mapToInt(String::length).max().orElse(0);
        out.println("-[ row " + number + " ]" + "-".repeat(width));
        for (int column = 0; column < names.size(); column++) {
            String value = ClientValues.text(row.get(column)).replace("\n", "\n" + " ".repeat(width) + " | ");
            out.println((Strings.padEnd(names.get(column), width, ' ') + " | " + value).stripTrailing());
        }
    }

    /** Whether the format is for people, who also want to see how many rows there were and how long they took. */
    boolean isForPeople() {
        return this == ALIGNED || this == VERTICAL;
    }

    private static String csvLine(List<?> values) {
        var line = new StringJoiner(",");
        values.forEach(value -> line.add(csvField(value)));
        return line.toString();
    }

    private static String csvField(Object value) {
        if (value == null) {
            return "";
        }
        String text = value instanceof List<?> ? json(value) : ClientValues.text(value);
        return CsvFields.needsQuotes(text) ? CsvFields.quoted(text) : text;
    }

    private static String json(Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void printJson(List<String> names, List<Object> row, PrintWriter out) throws IOException {
        try (JsonGenerator json = MAPPER.createGenerator(out)) {
            json.writeStartObject();
            for (int column = 0; column < names.size(); column++) {
                json.writeObjectField(names.get(column), row.get(column));
            }
            json.writeEndObject();
        }
        out.println();
    }
}
