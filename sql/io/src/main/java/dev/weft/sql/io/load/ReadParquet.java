package dev.weft.sql.io.load;

import static io.airlift.slice.Slices.utf8Slice;
import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import dev.weft.cluster.base.Json;
import dev.weft.sql.io.load.parquet.ColumnConversion;
import dev.weft.sql.io.load.parquet.CommonColumns;
import dev.weft.sql.io.load.parquet.FileType;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.Refusal;
import dev.weft.sql.io.load.parquet.ValueChecks;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.io.load.text.FolderColumns;
import dev.weft.sql.io.load.text.Misreading;
import dev.weft.sql.io.load.text.TextException;
import dev.weft.sql.io.load.text.TextReader;
import dev.weft.sql.io.load.text.TextRows;
import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import io.trino.parquet.reader.ParquetReader;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * {@code read_parquet_upload(upload, folders, conventions, columns => DESCRIPTOR(...))}: the rows of files with the same columns, a row
 * group to each part. The columns are the files' own, each with its type in the table if there is one, and then the {@link FolderColumns}.
 */
final class ReadParquet extends UploadFunction<ReadParquet.Handle> {
    /**
     * @param types the types that are wanted for the columns
     * @param common the files' own columns, with the types that all files' values are first brought to
     */
    public record Handle(
            String upload,
            String user,
            String folders,
            String conventions,
            List<String> names,
            List<Type> types,
            List<Common> common)
            implements ConnectorTableFunctionHandle {}

    public record Common(String name, Type type) {}

    private record RowGroup(StagedFile file, ForeignParquet.Group group) {}

    ReadParquet(Store store, Uploads uploads) {
        super(
                "read_parquet_upload",
                Handle.class,
                List.of(
                        textArgument("UPLOAD"),
                        Arguments.optional("FOLDERS", VARCHAR, utf8Slice(Json.write(FolderColumns.NONE))),
                        Arguments.optional("CONVENTIONS", VARCHAR, utf8Slice(Json.write(Conventions.PLAIN))),
                        columnsArgument()),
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
        List<StagedFile> files = uploads.files(upload, session.getUser());
        var all = new CommonColumns();
        for (StagedFile file : files) {
            blaming(file, () -> file.withParquet(store, parquet -> all.add(file.name(), parquet)));
        }
        List<Map.Entry<String, FileType>> own = List.copyOf(all.types().entrySet());
        List<Descriptor.Field> wanted = columns(arguments);
        String folders = text(arguments, "FOLDERS");
        if (wanted.size()
                != own.size() + Json.read(folders, FolderColumns.class).names().size()) {
            throw new TrinoException(
                    GENERIC_USER_ERROR, "COLUMNS must name the columns of the files and their folders");
        }
        List<Type> types = IntStream.range(0, wanted.size())
                .mapToObj(index -> wanted.get(index)
                        .getType()
                        .orElseGet(() -> own.get(index).getValue().type()))
                .toList();
        var handle = new Handle(
                upload,
                session.getUser(),
                folders,
                text(arguments, "CONVENTIONS"),
                wanted.stream().map(field -> field.getName().orElseThrow()).toList(),
                types,
                IntStream.range(0, own.size())
                        .mapToObj(index -> new Common(
                                own.get(index).getKey(),
                                own.get(index).getValue().deferringTo(types.get(index))))
                        .toList());
        List<Type> returned = new ArrayList<>(handle.types());
        List<ColumnConversion> conversions = blaming(files.getFirst(), () -> conversions(handle));
        for (int index = 0; index < own.size(); index++) {
            returned.set(index, conversions.get(index).type());
        }
        return TableFunctionAnalysis.builder()
                .returnedType(Descriptor.descriptor(handle.names(), returned))
                .handle(handle)
                .build();
    }

    @Override
    protected List<WorkUnit> parts(StatementScope scope, Handle handle) {
        List<WorkUnit> parts = new ArrayList<>();
        for (StagedFile file : uploads.files(handle.upload(), handle.user())) {
            for (ForeignParquet.Group group : blaming(file, () -> file.withParquet(store, ForeignParquet::rowGroups))) {
                StagedFile needed = file.keeping(piece -> group.needs(piece.start(), piece.end()));
                parts.add(partNear(needed.pieces().getFirst().ref(), new RowGroup(needed, group)));
            }
        }
        return parts;
    }

    @Override
    PartReader.Reading read(Handle handle, String payload) {
        RowGroup part = Json.read(payload, RowGroup.class);
        return blaming(
                part.file(),
                () -> part.file().withRowGroup(store, part.group(), parquet -> {
                    Map<String, FileType> own = parquet.columns();
                    SequencedMap<String, FileType.Reading> readings = new LinkedHashMap<>();
                    for (Common column : handle.common()) {
                        readings.put(
                                column.name(),
                                own.get(column.name())
                                        .readAs(column.name(), column.type())
                                        .orElseThrow());
                    }
                    ForeignParquet.Inspected group =
                            parquet.inspect(Maps.transformValues(readings, FileType.Reading::stored));
                    return new PartReader.Reading(
                            group.bytes(), () -> open(handle, part.file(), group, List.copyOf(readings.values())));
                }));
    }

    private static Supplier<Page> open(
            Handle handle, StagedFile file, ForeignParquet.Inspected group, List<FileType.Reading> readings) {
        List<Common> own = handle.common();
        List<ColumnConversion> conversions = conversions(handle);
        List<Block> folders = folderValues(handle, file, own.size());
        ParquetReader reader = blaming(file, group.open());
        return () -> blaming(file, () -> {
            SourcePage page = reader.nextPage();
            if (page == null) {
                return null;
            }
            List<Block> blocks = new ArrayList<>();
            for (int channel = 0; channel < own.size(); channel++) {
                Block values = readings.get(channel).apply(page.getBlock(channel));
                ValueChecks.check(own.get(channel).name(), own.get(channel).type(), values);
                blocks.add(conversions.get(channel).apply(values));
            }
            folders.forEach(value -> blocks.add(RunLengthEncodedBlock.create(value, page.getPositionCount())));
            return new Page(page.getPositionCount(), blocks.toArray(Block[]::new));
        });
    }

    private static List<ColumnConversion> conversions(Handle handle) {
        Conventions conventions = Json.read(handle.conventions(), Conventions.class);
        return IntStream.range(0, handle.common().size())
                .mapToObj(index -> new ColumnConversion(
                        handle.names().get(index),
                        handle.common().get(index).type(),
                        handle.types().get(index),
                        conventions))
                .toList();
    }

    /** A folder's value is read as a field of CSV would be. */
    private static List<Block> folderValues(Handle handle, StagedFile file, int firstColumn) {
        Map<String, String> values =
                Json.read(handle.folders(), FolderColumns.class).values(file.partition());
        Conventions conventions = Json.read(handle.conventions(), Conventions.class);
        List<Block> blocks = new ArrayList<>();
        for (int column = firstColumn; column < handle.names().size(); column++) {
            String name = handle.names().get(column);
            Type type = handle.types().get(column);
            String text = values.get(name);
            BlockBuilder value = type.createBlockBuilder(null, 1);
            try {
                if (text == null) {
                    value.appendNull();
                } else {
                    FieldParser.of(type, conventions).parse(utf8Slice(text), TextRows.Form.FOLDER, value);
                }
            } catch (RuntimeException e) {
                String problem = e instanceof Misreading
                        ? e.getMessage()
                        : TextReader.describe(utf8Slice(text), type, conventions.order());
                throw new TrinoException(
                        GENERIC_USER_ERROR,
                        TextException.ofFolder(file.name(), name, problem).getMessage());
            }
            blocks.add(value.build());
        }
        return blocks;
    }

    /**
     * Runs the reader, and reports what it throws as damage to the file. A damaged file can make it throw anything;
     * only the store's failures are passed on as they are.
     */
    private static <T> T blaming(StagedFile file, Callable<T> reading) {
        try {
            return reading.call();
        } catch (Exception e) {
            Throwables.getCausalChain(e).forEach(cause -> Throwables.throwIfInstanceOf(cause, StoreException.class));
            throw new TrinoException(GENERIC_USER_ERROR, file.name() + ": " + Refusal.explain(e), e);
        }
    }
}
