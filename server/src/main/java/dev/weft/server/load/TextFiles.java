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
import dev.weft.sql.io.load.text.FolderColumns;
import dev.weft.sql.io.load.text.LineCutter;
import dev.weft.sql.io.load.text.RecordCutter;
import dev.weft.sql.io.load.text.TextPass;
import dev.weft.sql.io.load.text.TypeGuess;
import io.airlift.slice.Slices;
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
import java.util.function.LongConsumer;

/** JSON files, or CSV files with the same header. Each is read once, so a pipe will do. The first decides how all are read. */
final class TextFiles implements InputFiles {
    private static final int NAMES_SHOWN_CHARACTERS = 200;

    static final String IF_NO_HEADER = "; if the file has no header, name its columns with --columns";

    private final List<InputFile> files;
    private final TextOptions options;
    private final TextInput first;

    /** How the CSV files are written. It is empty if the files are JSON. */
    private final Optional<CsvDialect> dialect;

    private final RecordCutter firstCutter;
    private final List<String> columns;
    private final Optional<CsvSurvey> survey;
    private Conventions conventions;

    TextFiles(List<InputFile> files, TextInput first, TextOptions options, TargetTable target) {
        this.files = files;
        this.first = first;
        this.options = options;
        conventions = options.conventions();
        first.checkIsText();
        dialect = options.delimiter == null
                        && (JsonLines.isJson(first) || first.start().length == 0 && isNamedJson(first))
                ? Optional.empty()
                : Optional.of(sniff(first, options, target));
        firstCutter = cutter(first);
        columns = columnsOf(firstCutter, first.file());
        survey = dialect.map(csv -> new CsvSurvey(columns.size(), csv, conventions));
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
                if (!columnsOf(cutter, file).equals(columns)) {
                    throw new CommandException(file.name() + ", line 1: the header is not that of "
                            + first.file().name());
                }
                if (cutter instanceof CsvCutter csv) {
                    csv.showTo(survey.orElseThrow()::add);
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
        List<String> unused = columns.stream()
                .filter(name -> isUnnamed(name) && survey.orElseThrow().isEmpty(columns.indexOf(name)))
                .limit(Math.max(0, columns.size() - 1))
                .toList();
        if (target.isNew()) {
            var guessed = new GuessedTypes(guess(upload, statements), conventions, name -> doubt(name, false));
            conventions = conventions.in(guessed.order());
            types.putAll(guessed.types());
            noteOnHeader(guessed).ifPresent(notes::add);
            notes.addAll(guessed.notes());
        } else {
            target.checkHas(
                    columns.stream().filter(name -> !unused.contains(name)).toList());
            (dialect.isPresent() ? columns : target.types().keySet())
                    .forEach(name -> types.put(name, target.types().getOrDefault(name, "varchar")));
            types.forEach(this::checkIsBeyondDoubt);
        }
        survey.ifPresent(seen -> notes.addAll(seen.notes()));
        folders().names().forEach(name -> types.computeIfAbsent(name, _ -> target.folderType(name, files)));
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

    private FolderColumns folders() {
        return first.file().folderColumns(columns);
    }

    /** A spreadsheet may end each line with delimiters. The columns after those have neither names nor values. */
    private boolean isUnnamed(String column) {
        return firstCutter instanceof CsvCutter csv
                && csv.header().get(columns.indexOf(column)).isBlank();
    }

    private Optional<CsvSurvey.Doubt> doubt(String column, boolean isDeclared) {
        return survey.flatMap(seen -> seen.doubt(columns.indexOf(column), isDeclared));
    }

    private void checkIsBeyondDoubt(String column, String type) {
        doubt(column, true).filter(_ -> GuessedTypes.isNumber(type)).ifPresent(doubt -> {
            throw new CommandException("%s, column %s: '%s' %s"
                    .formatted(doubt.value().place(), column, doubt.value().value(), doubt.why()));
        });
    }

    /** A header is confirmed by words above values that are not text, unless one of its names is such a value itself. */
    private Optional<String> noteOnHeader(GuessedTypes guessed) {
        if (!(firstCutter instanceof CsvCutter csv) || options.header || !options.columns.isEmpty()) {
            return Optional.empty();
        }
        if (columns.stream().anyMatch(name -> !guessed.isText(name) && !isUnnamed(name))
                && csv.header().stream().map(Slices::utf8Slice).noneMatch(TypeGuess::looksLikeValue)) {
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
        FolderColumns folders = result == TextPass.Result.GUESSES ? FolderColumns.NONE : folders();
        var pass = new TextPass(result, dialect, conventions, options.badRowsMax > 0, folders);
        String fields = types.entrySet().stream()
                .map(column -> identifier(column.getKey()) + " " + column.getValue())
                .collect(joining(", ", ", DESCRIPTOR(", ")"));
        return "TABLE(weft.system.read_text_upload(%s, %s%s))"
                .formatted(literal(upload.id()), literal(Json.write(pass)), types.isEmpty() ? "" : fields);
    }

    private static CsvDialect sniff(TextInput input, TextOptions options, TargetTable target) {
        if (options.delimiter == null && isNamedJson(input)) {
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

    private static boolean isNamedJson(TextInput input) {
        return input.file().name().matches("(?i).*\\.(nd)?jsonl?(\\.(gz|zst|bz2))?");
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
