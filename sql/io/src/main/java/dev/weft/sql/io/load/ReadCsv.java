package dev.weft.sql.io.load;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.cluster.base.Json;
import dev.weft.sql.io.load.csv.CsvDialect;
import dev.weft.sql.io.load.csv.CsvReader;
import dev.weft.sql.io.load.csv.CsvRecords;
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
import io.trino.spi.function.table.DescriptorArgument;
import io.trino.spi.function.table.DescriptorArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * {@code read_csv_upload(upload, delimiter, null_text, columns => DESCRIPTOR(...))}. If the columns have types, it
 * returns the rows. If they have none, it returns each piece's type guesses, as {@code (position, guesses)}.
 */
final class ReadCsv extends UploadFunction {
    public record Handle(String upload, String user, CsvDialect dialect, List<String> names, List<Type> types)
            implements ConnectorTableFunctionHandle {}

    private static final List<Type> GUESS_TYPES = List.of(BIGINT, BIGINT);

    ReadCsv(Store store, Uploads uploads) {
        super(
                "read_csv_upload",
                List.of(
                        textArgument("UPLOAD"),
                        textArgument("DELIMITER"),
                        textArgument("NULL_TEXT"),
                        DescriptorArgumentSpecification.builder()
                                .name("COLUMNS")
                                .build()),
                store,
                uploads);
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        Descriptor columns =
                ((DescriptorArgument) arguments.get("COLUMNS")).getDescriptor().orElseThrow();
        var handle = new Handle(
                text(arguments, "UPLOAD"),
                session.getUser(),
                new CsvDialect(text(arguments, "DELIMITER").charAt(0), text(arguments, "NULL_TEXT")),
                columns.getFields().stream()
                        .map(field -> field.getName().orElseThrow())
                        .toList(),
                columns.getFields().stream()
                        .flatMap(field -> field.getType().stream())
                        .toList());
        return TableFunctionAnalysis.builder()
                .returnedType(
                        handle.types().isEmpty()
                                ? Descriptor.descriptor(List.of("position", "guesses"), GUESS_TYPES)
                                : columns)
                .handle(handle)
                .build();
    }

    @Override
    public Class<Handle> handleType() {
        return Handle.class;
    }

    @Override
    public List<WorkUnit> parts(StatementScope scope, ConnectorTableFunctionHandle handle) {
        Handle csv = (Handle) handle;
        return uploads.files(csv.upload(), csv.user()).stream()
                .flatMap(file -> file.pieces().stream()
                        .map(piece -> partNear(piece.ref(), new StagedFile(file.name(), List.of(piece)))))
                .toList();
    }

    @Override
    PartReader.Reading read(ConnectorTableFunctionHandle handle, String payload) {
        StagedFile file = Json.read(payload, StagedFile.class);
        // Reading holds the piece, and a page made of it.
        return new PartReader.Reading(2 * file.pieces().getFirst().ref().size(), () -> open((Handle) handle, file));
    }

    private Supplier<Page> open(Handle csv, StagedFile file) {
        StagedFile.Piece piece = file.pieces().getFirst();
        byte[] bytes = store.readAll(piece.ref());
        var records = new CsvRecords(file.name(), piece.start(), bytes, bytes.length, true, csv.dialect());
        var reader = new CsvReader(records, csv.names());
        if (!csv.types().isEmpty()) {
            return () -> reader.nextPage(csv.types());
        }
        return () -> records.position() == bytes.length ? null : toPage(reader.guessTypes());
    }

    private static Page toPage(long[] guesses) {
        return ResultRows.toPage(
                GUESS_TYPES,
                IntStream.range(0, guesses.length)
                        .mapToObj(column -> List.<Object>of((long) column, guesses[column]))
                        .toList());
    }
}
