package dev.weft.sql.io.load;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.Json;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.ValueChecks;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import io.trino.parquet.reader.ParquetReader;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.TableFunctionAnalysis;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;

/** {@code read_parquet_upload(upload)}: the rows of files that share one schema, a row group to each part. */
final class ReadParquet extends UploadFunction<ReadParquet.Handle> {
    public record Handle(String upload, String user) implements ConnectorTableFunctionHandle {}

    private record RowGroup(StagedFile file, int index) {}

    ReadParquet(Store store, Uploads uploads) {
        super("read_parquet_upload", Handle.class, List.of(textArgument("UPLOAD")), store, uploads);
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        var handle = new Handle(text(arguments, "UPLOAD"), session.getUser());
        List<ColumnMetadata> columns =
                columns(uploads.files(handle.upload(), handle.user()).getFirst());
        return TableFunctionAnalysis.builder()
                .returnedType(withPartition(
                        columns.stream().map(ColumnMetadata::getName).toList(),
                        columns.stream().map(ColumnMetadata::getType).toList()))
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
        return new PartReader.Reading(group.bytes(), () -> withPartition(part.file(), open(part.file(), group)));
    }

    private static Supplier<Page> open(StagedFile file, ForeignParquet.Inspected group) {
        ParquetReader reader = blaming(file, group.open());
        return () -> blaming(file, () -> {
            SourcePage page = reader.nextPage();
            if (page == null) {
                return null;
            }
            for (int channel = 0; channel < page.getChannelCount(); channel++) {
                ColumnMetadata column = group.columns().get(channel);
                ValueChecks.check(column.getName(), column.getType(), page.getBlock(channel));
            }
            return page.getPage();
        });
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
