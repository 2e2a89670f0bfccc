package dev.weft.server.load;

import static dev.weft.server.cli.Quoting.identifier;
import static dev.weft.server.cli.Quoting.literal;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.text.ColumnGuess;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.CsvCutter;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.CsvSniffer;
import dev.weft.sql.io.load.text.CsvSurvey;
import dev.weft.sql.io.load.text.Doubts;
import dev.weft.sql.io.load.text.FolderColumns;
import dev.weft.sql.io.load.text.HeaderQuotes;
import dev.weft.sql.io.load.text.LineCutter;
import dev.weft.sql.io.load.text.RecordCutter;
import dev.weft.sql.io.load.text.Sighting;
import dev.weft.sql.io.load.text.Spellings;
import dev.weft.sql.io.load.text.TextPass;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongConsumer;

/** JSON files, or CSV files with the same columns. Each is read once, so a pipe will do. The first decides how all are read. */
final class TextFiles implements InputFiles {
    private static final int NAMES_SHOWN_CHARACTERS = 200;

    static final String IF_NO_HEADER = "; if the file has no header, name its columns with --columns";

    private final List<InputFile> files;
    private final TextOptions options;
    private final TextInput first;
    private final Set<String> required;

    /** How the CSV files are written. It is empty if the files are JSON. */
    private final Optional<CsvDialect> dialect;

    private final RecordCutter firstCutter;
    private final List<String> columns;
    private final Optional<CsvSurvey> survey;
    private final List<List<String>> headers = new ArrayList<>();
    private Conventions conventions;

    TextFiles(List<InputFile> files, TextInput first, TextOptions options, TargetTable target) {
        this.files = files;
        this.first = first;
        this.options = options;
        required = target.required();
        conventions = options.conventions(files);
        first.checkIsText();
        dialect = options.delimiter == null && JsonLines.isJson(first)
                ? Optional.empty()
                : Optional.of(sniff(first, options, target));
        firstCutter = cutter(first);
        columns = columnsOf(firstCutter, first.file());
        survey = dialect.map(csv -> new CsvSurvey(columns, csv));
    }

    @Override
    public List<String> columns() {
        return columns.stream().filter(name -> !isUnnamed(name)).toList();
    }

    @Override
    public void send(UploadClient upload, LongConsumer progress) throws IOException {
        for (int index = 0; index < files.size(); index++) {
            InputFile file = files.get(index);
            TextInput input = index == 0 ? first : TextInput.open(file, options.encoding);
            try (InputStream _ = input.text()) {
                RecordCutter cutter = index == 0 ? firstCutter : cutter(input);
                int header = numberOf(columnsOf(cutter, file), file);
                if (cutter instanceof CsvCutter csv) {
                    csv.showTo(survey.orElseThrow()::add);
                }
                long reported = 0;
                for (var cut = cutter.next(); cut.isPresent(); cut = cutter.next()) {
                    upload.add(
                            index,
                            file,
                            header,
                            cut.get().firstLine(),
                            cut.get().bytes());
                    progress.accept(input.raw().getCount() - reported);
                    reported = input.raw().getCount();
                }
                if (cutter instanceof CsvCutter csv) {
                    survey.orElseThrow()
                            .endFile(new HeaderQuotes(csv.header(), csv::hasQuotedName))
                            .filter(_ -> !options.keepsTotal && !isUnloaded(cutter))
                            .ifPresent(TextFiles::refuseTotal);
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
        List<String> unused = columns.stream()
                .filter(name -> isUnnamed(name) && survey.orElseThrow().isEmpty(columns.indexOf(name)))
                .limit(Math.max(0, columns.size() - 1))
                .toList();
        if (target.isNew()) {
            SequencedMap<String, ColumnGuess> guesses = guess(upload, statements);
            var guessed = new GuessedTypes(guesses, conventions, markedTexts(guesses));
            conventions = conventions.in(guessed.order());
            // No string of JSON is guessed to be a number.
            if (dialect.isPresent()) {
                Doubts doubts = doubts(guessed.types(), upload, statements);
                doubts.all(false).forEach(guessed::keepAsText);
                noteOnFraction(doubts, guessed.types()).ifPresent(notes::add);
            }
            guessed.checkNoneMayMeanNull();
            types.putAll(guessed.types());
            noteOnHeader().ifPresent(notes::add);
            notes.addAll(guessed.notes());
        } else {
            target.checkHas(
                    columns.stream().filter(name -> !unused.contains(name)).toList());
            (dialect.isPresent() ? columns : target.types().keySet())
                    .forEach(name -> types.put(name, target.types().getOrDefault(name, "varchar")));
        }
        survey.ifPresent(seen -> notes.addAll(seen.notes()));
        folders().names().forEach(name -> types.putIfAbsent(name, target.folderType(name, files, conventions)));
        if (!target.isNew()) {
            Doubts doubts = doubts(types, upload, statements);
            doubts.all(true).forEach(TextFiles::refuse);
            noteOnFraction(doubts, types).ifPresent(notes::add);
        }
        if (options.badRowsMax > 0) {
            Path file = Objects.requireNonNullElse(options.badRowsFile, Path.of(target.table() + BadRows.ENDING));
            BadRows.setAside(
                    table(TextPass.Result.BAD_ROWS, upload, types), options.badRowsMax, file, statements, notes);
        }
        return new Rows(
                types.keySet().stream().filter(name -> !unused.contains(name)).toList(),
                table(TextPass.Result.ROWS, upload, types),
                notes);
    }

    private Set<String> markedTexts(SequencedMap<String, ColumnGuess> guesses) {
        if (!(firstCutter instanceof CsvCutter csv)) {
            return MarkedTexts.inJson(guesses);
        }
        return options.columns.isEmpty() ? MarkedTexts.inCsv(csv, dialect.orElseThrow(), guesses) : Set.of();
    }

    private FolderColumns folders() {
        return first.file().folderColumns(columns);
    }

    /** A spreadsheet may end each line with delimiters. The columns after those have neither names nor values. */
    private boolean isUnnamed(String column) {
        return firstCutter instanceof CsvCutter csv
                && csv.header().get(columns.indexOf(column)).isBlank();
    }

    /** Files may have their columns in different orders. The nodes know each order by its number. */
    private int numberOf(List<String> header, InputFile file) {
        if (!headers.contains(header)) {
            if (!Set.copyOf(header).equals(Set.copyOf(columns))) {
                throw new CommandException(file.name() + ", line 1: the header is not that of "
                        + first.file().name());
            }
            headers.add(header);
        }
        return headers.indexOf(header);
    }

    private Doubts doubts(Map<String, String> types, UploadClient upload, StatementRunner statements)
            throws SQLException {
        var doubts = new Doubts(dialect.map(CsvDialect::delimiter).orElse(','), conventions);
        statements.query(
                "checking numbers and dates",
                "SELECT spellings FROM " + table(TextPass.Result.SPELLINGS, upload, types),
                row -> doubts.add(Json.read(row.getString(1), Spellings.class)));
        return doubts;
    }

    private static void refuse(Doubts.Doubt doubt) {
        throw new CommandException("%s, column %s: '%s' %s"
                .formatted(doubt.value().place(), doubt.column(), doubt.value().value(), doubt.why()));
    }

    private static void refuseTotal(Sighting label) {
        throw new CommandException(
                "%s: the last row, '%s', may sum up the others; leave it out, as with head -n -1, or add --keep-total if it is data"
                        .formatted(label.place(), label.value()));
    }

    private boolean isUnloaded(RecordCutter cutter) {
        return cutter instanceof CsvCutter csv && MarkedTexts.isUnloaded(csv, dialect.orElseThrow());
    }

    private Optional<String> noteOnFraction(Doubts doubts, Map<String, String> types) {
        return doubts.assumedFraction(column -> !"varchar".equals(types.get(column)))
                .filter(_ -> !isUnloaded(firstCutter))
                .map(doubt -> "In the column %s, %s %s.".formatted(doubt.column(), doubt.value(), doubt.why()));
    }

    /** No file can show that its first line is a header: a word above numbers may be a missing value. */
    private Optional<String> noteOnHeader() {
        if (!(firstCutter instanceof CsvCutter csv) || options.header || !options.columns.isEmpty()) {
            return Optional.empty();
        }

        return Optional.of(
                "The first line was taken for the header, with the names %s. If it is a row, drop the table and load again with --columns."
                        .formatted(Ascii.truncate(String.join(", ", csv.header()), NAMES_SHOWN_CHARACTERS, "...")));
    }

    private SequencedMap<String, ColumnGuess> guess(UploadClient upload, StatementRunner statements)
            throws SQLException {
        SequencedMap<String, ColumnGuess> guesses = new LinkedHashMap<>();
        columns.forEach(name -> guesses.put(name, ColumnGuess.UNSEEN));
        String from = table(TextPass.Result.GUESSES, upload, Maps.toMap(columns, _ -> "varchar"));
        statements.query(
                "finding the columns' types",
                "SELECT name, guess FROM " + from + " ORDER BY position, name",
                row -> guesses.merge(
                        row.getString(1), Json.read(row.getString(2), ColumnGuess.class), ColumnGuess::and));
        if (guesses.isEmpty()) {
            throw new CommandException(first.file().name() + " has no keys to make columns of");
        }
        return guesses;
    }

    private String table(TextPass.Result result, UploadClient upload, Map<String, String> types) {
        // The types of a new table's own columns are found before those of its folders.
        FolderColumns folders = types.keySet().containsAll(folders().names()) ? folders() : FolderColumns.NONE;
        var pass = new TextPass(result, dialect, headers, conventions, required, options.badRowsMax > 0, folders);
        String fields = types.entrySet().stream()
                .map(column -> identifier(column.getKey()) + " " + column.getValue())
                .collect(joining(", ", ", DESCRIPTOR(", ")"));
        return "TABLE(weft.system.read_text_upload(%s, %s%s))"
                .formatted(literal(upload.id()), literal(Json.write(pass)), types.isEmpty() ? "" : fields);
    }

    private static CsvDialect sniff(TextInput input, TextOptions options, TargetTable target) {
        if (options.delimiter == null && JsonLines.isNamedSo(input)) {
            throw new CommandException(
                    input.file().name() + " does not begin with a JSON object; each row must be one");
        }
        var sniffer = new CsvSniffer(input.file().name(), input.start(), input.startIsAll(), options.quotes);
        CsvDialect dialect = sniffer.dialect(Objects.requireNonNullElseGet(
                options.delimiter, () -> sniffer.namesColumnsOf(target.types().keySet()) ? ',' : sniffer.delimiter()));
        if (!options.header && options.columns.isEmpty()) {
            sniffer.checkNamesColumns(dialect);
        }
        return dialect;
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
        return cutter instanceof CsvCutter csv ? ColumnNames.of(file.name(), csv.header(), IF_NO_HEADER) : List.of();
    }
}
