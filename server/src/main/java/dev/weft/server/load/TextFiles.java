package dev.weft.server.load;

import static dev.weft.server.cli.Quoting.identifier;
import static dev.weft.server.cli.Quoting.literal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.OutputFile;
import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.text.CsvCutter;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.CsvSniffer;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.FolderColumns;
import dev.weft.sql.io.load.text.LineCutter;
import dev.weft.sql.io.load.text.RecordCutter;
import dev.weft.sql.io.load.text.TextPass;
import dev.weft.sql.io.load.text.TypeGuess;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** JSON files, or CSV files with the same header. Each is read once, so a pipe will do. The first decides how all are read. */
final class TextFiles implements InputFiles {
    private final List<InputFile> files;
    private final TextOptions options;
    private final TextInput first;

    /** How the CSV files are written. It is empty if the files are JSON. */
    private final Optional<CsvDialect> dialect;

    private final RecordCutter firstCutter;
    private final List<String> columns;
    private DateOrder order;

    TextFiles(List<InputFile> files, TextInput first, TextOptions options, TargetTable target) {
        this.files = files;
        this.first = first;
        this.options = options;
        order = options.dateOrder;
        first.checkIsText();
        dialect = options.delimiter == null && JsonLines.isJson(first)
                ? Optional.empty()
                : Optional.of(sniff(first, options, target));
        firstCutter = cutter(first);
        columns = columnsOf(firstCutter, first.file());
    }

    @Override
    public List<String> columns() {
        return columns;
    }

    @Override
    public void send(UploadClient upload, LongConsumer progress) throws IOException {
        for (int index = 0; index < files.size(); index++) {
            InputFile file = files.get(index);
            TextInput input = index == 0 ? first : TextInput.open(file, options.encoding);
            try (InputStream _ = input.text()) {
                RecordCutter cutter = index == 0 ? firstCutter : cutter(input);
                if (!columnsOf(cutter, file).equals(columns)) {
                    throw new CommandException(file.name() + ", line 1: the header is not that of "
                            + first.file().name());
                }
                long reported = 0;
                for (var cut = cutter.next(); cut.isPresent(); cut = cutter.next()) {
                    upload.add(index, file, cut.get().firstLine(), cut.get().bytes());
                    progress.accept(input.raw().getCount() - reported);
                    reported = input.raw().getCount();
                }
            } catch (IOException e) {
                throw TextInput.unreadable(file, e);
            }
        }
    }

    @Override
    public Rows rows(TargetTable target, UploadClient upload, StatementRunner statements)
            throws IOException, SQLException {
        List<String> notes = new ArrayList<>();
        SequencedMap<String, String> types = new LinkedHashMap<>();
        if (target.isNew()) {
            types.putAll(guessTypes(upload, statements, notes));
        } else {
            (dialect.isPresent() ? columns : target.types().keySet())
                    .forEach(name -> types.put(name, target.types().get(name)));
        }
        folders().names().forEach(name -> types.computeIfAbsent(name, _ -> target.folderType(name, files)));
        if (options.badRowsMax > 0) {
            Path file = Objects.requireNonNullElse(options.badRowsFile, Path.of(target.table() + ".bad-rows.jsonl"));
            setAsideBadRows(table(TextPass.Result.BAD_ROWS, upload, types), file, statements, notes);
        }
        return new Rows(List.copyOf(types.keySet()), table(TextPass.Result.ROWS, upload, types), notes);
    }

    private FolderColumns folders() {
        return first.file().folderColumns(columns);
    }

    private SequencedMap<String, String> guessTypes(UploadClient upload, StatementRunner statements, List<String> notes)
            throws SQLException {
        SequencedMap<String, Long> guesses = new LinkedHashMap<>();
        columns.forEach(name -> guesses.put(name, TypeGuess.ALL));
        String from = table(TextPass.Result.GUESSES, upload, Maps.toMap(columns, _ -> "varchar"));
        statements.query(
                "finding the columns' types",
                "SELECT name, bitwise_and_agg(guesses) FROM " + from + " GROUP BY name ORDER BY min(position), name",
                row -> guesses.put(row.getString(1), row.getLong(2)));
        if (guesses.isEmpty()) {
            throw new CommandException(first.file().name() + " has no keys to make columns of");
        }
        if (order == DateOrder.UNKNOWN) {
            order = TypeGuess.dateOrder(guesses.values());
        }
        SequencedMap<String, String> types = new LinkedHashMap<>();
        guesses.forEach((name, fitting) -> {
            types.put(name, TypeGuess.bestType(fitting, order));
            if (TypeGuess.needsOrder(fitting) && order == DateOrder.UNKNOWN) {
                notes.add(
                        name
                                + " was kept as text, because its dates do not show which part is the day. Say so with --date-order dmy or mdy.");
            }
        });
        return types;
    }

    /** Writes the bad rows to a file before the others are loaded, so that no row is ever in neither place. */
    private void setAsideBadRows(String from, Path file, StatementRunner statements, List<String> notes)
            throws IOException, SQLException {
        var count = new AtomicLong();
        var lines = new AtomicLong();
        var output = new OutputFile(file);
        try (var out = new PrintWriter(output.open(), false, UTF_8)) {
            String query = "SELECT * FROM " + from + " ORDER BY file, line LIMIT " + (options.badRowsMax + 1);
            statements.query("looking for bad rows", query, row -> {
                byte[] record = row.getBytes(4);
                count.incrementAndGet();
                // A record of several lines may be a row that was cut off inside its quotes, and the good rows that
                // followed it.
                long spanned = 1
                        + IntStream.range(0, record.length)
                                .filter(at -> record[at] == '\n')
                                .count();
                if (lines.addAndGet(spanned) > options.badRowsMax) {
                    throw new CommandException("more than %d rows are bad%s, so nothing was loaded. One is %s"
                            .formatted(
                                    options.badRowsMax,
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

    private String table(TextPass.Result result, UploadClient upload, Map<String, String> types) {
        FolderColumns folders = result == TextPass.Result.GUESSES ? FolderColumns.NONE : folders();
        var pass = new TextPass(result, dialect, order, options.badRowsMax > 0, folders);
        String fields = types.entrySet().stream()
                .map(column -> identifier(column.getKey()) + " " + column.getValue())
                .collect(joining(", ", ", DESCRIPTOR(", ")"));
        return "TABLE(weft.system.read_text_upload(%s, %s%s))"
                .formatted(literal(upload.id()), literal(Json.write(pass)), types.isEmpty() ? "" : fields);
    }

    private static CsvDialect sniff(TextInput input, TextOptions options, TargetTable target) {
        if (options.delimiter == null && input.file().name().matches("(?i).*\\.(nd)?jsonl?(\\.(gz|zst|bz2))?")) {
            throw new CommandException(
                    input.file().name() + " does not begin with a JSON object; each row must be one");
        }
        var sniffer = new CsvSniffer(input.file().name(), input.start(), input.startIsAll());
        char likeliest = Objects.requireNonNullElse(options.delimiter, ',');
        if (options.columns.isEmpty() && sniffer.namesColumnsOf(target.types().keySet(), likeliest)) {
            return new CsvDialect(likeliest, options.nullText);
        }
        char delimiter = options.delimiter != null ? options.delimiter : sniffer.delimiter();
        if (!options.header && options.columns.isEmpty()) {
            sniffer.checkHasHeader(delimiter);
        }
        return new CsvDialect(delimiter, options.nullText);
    }

    private RecordCutter cutter(TextInput input) {
        input.checkIsText();
        String name = input.file().name();
        try {
            return dialect.isPresent()
                    ? new CsvCutter(name, input.text(), dialect.get(), Uploads.PIECE_BYTES_MAX, options.columns)
                    : new LineCutter(name, JsonLines.of(input), Uploads.PIECE_BYTES_MAX);
        } catch (IOException e) {
            throw TextInput.unreadable(input.file(), e);
        }
    }

    private static List<String> columnsOf(RecordCutter cutter, InputFile file) {
        return cutter instanceof CsvCutter csv ? ColumnNames.of(file.name(), csv.header()) : List.of();
    }
}
