package dev.weft.sql.io.load;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarbinaryType.VARBINARY;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.Json;
import dev.weft.sql.io.load.text.ColumnGuess;
import dev.weft.sql.io.load.text.CsvRecords;
import dev.weft.sql.io.load.text.CsvRows;
import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.io.load.text.FolderRows;
import dev.weft.sql.io.load.text.JsonRows;
import dev.weft.sql.io.load.text.Spellings;
import dev.weft.sql.io.load.text.TextPass;
import dev.weft.sql.io.load.text.TextReader;
import dev.weft.sql.io.load.text.TextRows;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.store.Store;
import io.trino.spi.Page;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * {@code read_text_upload(upload, pass, columns => DESCRIPTOR(...))} reads CSV or JSON Lines. The pass is a {@link TextPass}
 * as JSON. While the types of JSON are guessed, no columns are given. Those that only folders name come last.
 */
final class ReadText extends UploadFunction<ReadText.Handle> {
    public record Handle(String upload, String user, String pass, List<String> names, List<Type> types)
            implements ConnectorTableFunctionHandle {}

    private static final int BAD_ROWS_IN_A_PAGE = 1000;
    private static final List<Type> GUESS_TYPES = List.of(VARCHAR, BIGINT, VARCHAR);
    private static final List<Type> BAD_ROW_TYPES = List.of(VARCHAR, BIGINT, VARCHAR, VARBINARY);

    ReadText(Store store, Uploads uploads) {
        super(
                "read_text_upload",
                Handle.class,
                List.of(textArgument("UPLOAD"), textArgument("PASS"), columnsArgument()),
                store,
                uploads);
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        String upload = text(arguments, "UPLOAD");
        uploads.files(upload, session.getUser());
        List<Descriptor.Field> columns = columns(arguments);
        var handle = new Handle(
                upload,
                session.getUser(),
                text(arguments, "PASS"),
                columns.stream().map(field -> field.getName().orElseThrow()).toList(),
                columns.stream().flatMap(field -> field.getType().stream()).toList());
        Descriptor result = switch (Json.read(handle.pass(), TextPass.class).result()) {
            case GUESSES -> Descriptor.descriptor(List.of("name", "position", "guess"), GUESS_TYPES);
            case SPELLINGS -> Descriptor.descriptor(List.of("spellings"), List.of(VARCHAR));
            case BAD_ROWS -> Descriptor.descriptor(List.of("file", "line", "problem", "record"), BAD_ROW_TYPES);
            case ROWS -> Descriptor.descriptor(handle.names(), handle.types());
        };
        return TableFunctionAnalysis.builder()
                .returnedType(result)
                .handle(handle)
                .build();
    }

    @Override
    protected List<WorkUnit> parts(StatementScope scope, Handle handle) {
        return uploads.files(handle.upload(), handle.user()).stream()
                .flatMap(file -> file.pieces().stream()
                        .map(piece -> partNear(
                                piece.ref(),
                                new StagedFile(file.name(), file.partition(), file.header(), List.of(piece)))))
                .toList();
    }

    @Override
    PartReader.Reading read(Handle handle, String payload) {
        StagedFile file = Json.read(payload, StagedFile.class);
        // Reading holds the piece, and a page made of it.
        return new PartReader.Reading(2 * file.pieces().getFirst().ref().size(), () -> open(handle, file));
    }

    private Supplier<Page> open(Handle handle, StagedFile file) {
        TextPass pass = Json.read(handle.pass(), TextPass.class);
        StagedFile.Piece piece = file.pieces().getFirst();
        byte[] bytes = store.readAll(piece.ref());
        Map<String, String> folders = pass.folders().values(file.partition());
        List<String> names = handle.names();
        TextRows own = pass.csv()
                .<TextRows>map(dialect -> new CsvRows(
                        new CsvRecords(file.name(), piece.start(), bytes, bytes.length, true, dialect),
                        pass.headers().get(file.header()),
                        names.subList(0, names.size() - folders.size())))
                .orElseGet(() -> new JsonRows(file.name(), piece.start(), bytes, names, jsonColumns(handle)));
        TextRows rows = folders.isEmpty() ? own : new FolderRows(own, names, folders);
        var reader = new TextReader(rows, pass.conventions(), pass.skipsBadRows(), pass.required());
        return switch (pass.result()) {
            case GUESSES -> () -> guesses(reader.guessTypes(), piece.start());
            case SPELLINGS -> () -> spellings(reader.spellings(handle.types()));
            case BAD_ROWS -> () -> nextBadRows(reader, handle.types(), file.name());
            case ROWS -> () -> reader.nextPage(handle.types());
        };
    }

    private static Page spellings(List<Spellings> found) {
        return found.isEmpty()
                ? null
                : ResultRows.toPage(
                        List.of(VARCHAR),
                        found.stream()
                                .map(place -> List.<Object>of(Json.write(place)))
                                .toList());
    }

    private static Page nextBadRows(TextReader reader, List<Type> types, String file) {
        List<List<Object>> rows = Stream.generate(() -> reader.nextBadRow(types))
                .limit(BAD_ROWS_IN_A_PAGE)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .map(bad -> List.<Object>of(
                        file, bad.line(), bad.problem(), bad.record().getBytes()))
                .toList();
        return rows.isEmpty() ? null : ResultRows.toPage(BAD_ROW_TYPES, rows);
    }

    private static Set<String> jsonColumns(Handle handle) {
        return IntStream.range(0, handle.types().size())
                .filter(column -> FieldParser.isJson(handle.types().get(column)))
                .mapToObj(handle.names()::get)
                .collect(Collectors.toSet());
    }

    /** Positions put the columns in the order in which they first appear. Returns null once the piece has been read. */
    private static Page guesses(SequencedMap<String, ColumnGuess> guesses, long firstLine) {
        List<List<Object>> rows = new ArrayList<>();
        guesses.forEach((name, guess) ->
                rows.add(List.of(name, firstLine * JsonRows.KEYS_MAX + rows.size(), Json.write(guess))));
        return rows.isEmpty() ? null : ResultRows.toPage(GUESS_TYPES, rows);
    }
}
