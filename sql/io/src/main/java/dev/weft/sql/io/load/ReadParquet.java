package dev.weft.sql.io.load;

import static io.airlift.slice.Slices.utf8Slice;
import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.Json;
import dev.weft.sql.io.load.parquet.ColumnConversion;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.ValueChecks;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.io.load.text.FolderColumns;
import dev.weft.sql.io.load.text.TextException;
import dev.weft.sql.io.load.text.TextReader;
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
import io.trino.spi.connector.ColumnMetadata;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * {@code read_parquet_upload(upload, folders, date_order, columns => DESCRIPTOR(...))}: the rows of files that share one schema, a row
 * group to each part. The columns are the files' own, each with its type in the table if there is one, and then the {@link FolderColumns}.
 */
final class ReadParquet extends UploadFunction<ReadParquet.Handle> {
    /** @param types the types that are wanted for the columns */
    public record Handle(
            String upload, String user, String folders, String dateOrder, List<String> names, List<Type> types)
            implements ConnectorTableFunctionHandle {}

    private record RowGroup(StagedFile file, int index) {}

    ReadParquet(Store store, Uploads uploads) {
        super(
                "read_parquet_upload",
                Handle.class,
                List.of(
                        textArgument("UPLOAD"),
                        Arguments.optional("FOLDERS", VARCHAR, utf8Slice(Json.write(FolderColumns.NONE))),
                        Arguments.optional("DATE_ORDER", VARCHAR, utf8Slice(DateOrder.UNKNOWN.name())),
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
        StagedFile first = uploads.files(upload, session.getUser()).getFirst();
        List<ColumnMetadata> own = columns(first);
        List<Descriptor.Field> wanted = columns(arguments);
        String folders = text(arguments, "FOLDERS");
        if (wanted.size()
                != own.size() + Json.read(folders, FolderColumns.class).names().size()) {
            throw new TrinoException(
                    GENERIC_USER_ERROR, "COLUMNS must name the columns of the files and their folders");
        }
        var handle = new Handle(
                upload,
                session.getUser(),
                folders,
                text(arguments, "DATE_ORDER"),
                wanted.stream().map(field -> field.getName().orElseThrow()).toList(),
                IntStream.range(0, wanted.size())
                        .mapToObj(index -> wanted.get(index)
                                .getType()
                                .orElseGet(() -> own.get(index).getType()))
                        .toList());
        List<Type> returned = new ArrayList<>(handle.types());
        List<ColumnConversion> conversions = blaming(first, () -> conversions(handle, own));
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
        List<StagedFile> files = uploads.files(handle.upload(), handle.user());
        List<ColumnMetadata> columns = columns(files.getFirst());
        List<WorkUnit> parts = new ArrayList<>();
        for (StagedFile file : files) {
            ForeignParquet parquet = blaming(file, () -> file.openParquet(store));
            if (!blaming(file, parquet::columns).equals(columns)) {
                throw new TrinoException(
                        GENERIC_USER_ERROR,
                        file.name() + " does not have the columns of "
                                + files.getFirst().name());
            }
            List<ForeignParquet.Extent> groups = blaming(file, parquet::rowGroups);
            for (int index = 0; index < groups.size(); index++) {
                ForeignParquet.Extent group = groups.get(index);
                StagedFile needed = file.keeping(piece -> piece.end() > group.start() && piece.start() < group.end()
                        || piece.end() > file.size() - ForeignParquet.FOOTER_BYTES_MAX);
                parts.add(partNear(needed.pieces().getFirst().ref(), new RowGroup(needed, index)));
            }
        }
        return parts;
    }

    @Override
    PartReader.Reading read(Handle handle, String payload) {
        RowGroup part = Json.read(payload, RowGroup.class);
        ForeignParquet.Inspected group =
                blaming(part.file(), () -> part.file().openParquet(store).inspect(part.index()));
        return new PartReader.Reading(group.bytes(), () -> open(handle, part.file(), group));
    }

    private static Supplier<Page> open(Handle handle, StagedFile file, ForeignParquet.Inspected group) {
        List<ColumnMetadata> own = group.columns();
        List<ColumnConversion> conversions = conversions(handle, own);
        List<Block> folders = folderValues(handle, file, own.size());
        ParquetReader reader = blaming(file, group.open());
        return () -> blaming(file, () -> {
            SourcePage page = reader.nextPage();
            if (page == null) {
                return null;
            }
            List<Block> blocks = new ArrayList<>();
            for (int channel = 0; channel < own.size(); channel++) {
                ValueChecks.check(own.get(channel).getName(), own.get(channel).getType(), page.getBlock(channel));
                blocks.add(conversions.get(channel).apply(page.getBlock(channel)));
            }
            folders.forEach(value -> blocks.add(RunLengthEncodedBlock.create(value, page.getPositionCount())));
            return new Page(page.getPositionCount(), blocks.toArray(Block[]::new));
        });
    }

    private static List<ColumnConversion> conversions(Handle handle, List<ColumnMetadata> own) {
        return IntStream.range(0, own.size())
                .mapToObj(index -> new ColumnConversion(
                        handle.names().get(index),
                        own.get(index).getType(),
                        handle.types().get(index)))
                .toList();
    }

    /** A folder's value is read as a field of CSV would be. */
    private static List<Block> folderValues(Handle handle, StagedFile file, int firstColumn) {
        Map<String, String> values =
                Json.read(handle.folders(), FolderColumns.class).values(file.partition());
        DateOrder order = DateOrder.valueOf(handle.dateOrder());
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
                    FieldParser.of(type, order).parse(utf8Slice(text), value);
                }
            } catch (RuntimeException _) {
                throw new TrinoException(
                        GENERIC_USER_ERROR,
                        TextException.ofFolder(file.name(), name, TextReader.describe(utf8Slice(text), type, order))
                                .getMessage());
            }
            blocks.add(value.build());
        }
        return blocks;
    }

    private List<ColumnMetadata> columns(StagedFile file) {
        return blaming(file, () -> file.openParquet(store).columns());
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
            throw new TrinoException(GENERIC_USER_ERROR, file.name() + ": " + e.getMessage(), e);
        }
    }
}
