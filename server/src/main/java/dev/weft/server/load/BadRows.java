package dev.weft.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.base.Utf8;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.OutputFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** The file that takes the records which a load leaves out. */
final class BadRows {
    static final String ENDING = ".bad-rows.jsonl";

    private BadRows() {}

    /** Writes the bad rows to a file before the others are loaded, so that no row is ever in neither place. */
    static void setAside(String from, long most, Path file, StatementRunner statements, List<String> notes)
            throws IOException, SQLException {
        var count = new AtomicLong();
        var lines = new AtomicLong();
        var output = new OutputFile(file);
        try (var out = new PrintWriter(output.open(), false, UTF_8)) {
            String query = "SELECT * FROM " + from + " ORDER BY file, line LIMIT " + (most + 1);
            statements.query("looking for bad rows", query, row -> {
                byte[] record = row.getBytes(4);
                count.incrementAndGet();
                // A record of several lines may be a row that was cut off inside its quotes, and the good rows that
                // followed it.
                long spanned = Math.max(1, new String(record, UTF_8).lines().count());
                if (lines.addAndGet(spanned) > most) {
                    throw new CommandException("more than %d rows are bad%s, so nothing was loaded. One is %s"
                            .formatted(
                                    most,
                                    lines.get() > count.get() ? ", counting each line of a bad record" : "",
                                    row.getString(3)));
                }
                Map<String, Object> entry = new LinkedHashMap<>();
                entry.put("file", row.getString(1));
                entry.put("line", row.getLong(2));
                entry.put("problem", row.getString(3));
                entry.put(
                        Utf8.isWellFormed(record) ? "record" : "record_base64",
                        Utf8.isWellFormed(record) ? new String(record, UTF_8) : record);
                out.println(Json.write(entry));
            });
            if (out.checkError()) {
                throw new CommandException("cannot write the bad rows to " + file + ", so nothing was loaded");
            }
        }
        if (count.get() > 0) {
            if (!output.isStream()) {
                keepEarlier(output.target(), notes);
            }
            output.publish();
            String extent = lines.get() > count.get() ? String.format(Locale.ROOT, " (%,d lines)", lines.get()) : "";
            notes.add(String.format(Locale.ROOT, "Set aside %,d bad rows%s in %s.", count.get(), extent, file));
        }
    }

    /** The rows that an earlier load set aside may be nowhere else. */
    private static void keepEarlier(Path file, List<String> notes) throws IOException {
        if (Files.isRegularFile(file) && Files.size(file) > 0) {
            Path kept = IntStream.iterate(1, number -> number + 1)
                    .mapToObj(number -> file.resolveSibling(file.getFileName() + "." + number))
                    .filter(name -> !Files.exists(name, NOFOLLOW_LINKS))
                    .findFirst()
                    .orElseThrow();
            DurableFiles.rename(file, kept);
            notes.add("The bad rows of an earlier load are now in " + kept + ".");
        }
    }
}
