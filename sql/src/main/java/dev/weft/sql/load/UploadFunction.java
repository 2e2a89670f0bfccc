package dev.weft.sql.load;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.extension.Arguments;
import dev.weft.sql.extension.Part;
import dev.weft.sql.extension.Processors;
import dev.weft.sql.extension.TableFunction;
import dev.weft.sql.load.csv.CsvException;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.function.table.AbstractConnectorTableFunction;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ArgumentSpecification;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.ReturnTypeSpecification.GenericTable;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionProcessorState.Finished;
import io.trino.spi.function.table.TableFunctionProcessorState.Processed;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A table function over the pieces of an upload. */
abstract class UploadFunction extends AbstractConnectorTableFunction implements TableFunction {
    protected final Store store;
    protected final Uploads uploads;

    UploadFunction(String name, List<ArgumentSpecification> arguments, Store store, Uploads uploads) {
        super(SCHEMA, name, arguments, GenericTable.GENERIC_TABLE, "Used by weft load");
        this.store = store;
        this.uploads = uploads;
    }

    /** The pages of one part, and then null. */
    abstract Supplier<Page> read(ConnectorTableFunctionHandle handle, String payload);

    @Override
    public final TableFunctionProcessorProvider processors(ConnectorTableFunctionHandle handle) {
        return Processors.ofParts(part -> {
            Supplier<Page> pages = read(handle, part.payload());
            return () -> {
                try {
                    Page page = pages.get();
                    return page == null ? Finished.FINISHED : Processed.produced(page);
                } catch (CsvException e) {
                    throw new TrinoException(GENERIC_USER_ERROR, e.getMessage());
                }
            };
        });
    }

    final Part partNear(FileRef piece, Object payload) {
        return Part.near(store.holders(piece).stream().map(Member::id).toList(), Json.write(payload));
    }

    static ArgumentSpecification textArgument(String name) {
        return Arguments.required(name, VARCHAR);
    }

    static String text(Map<String, Argument> arguments, String name) {
        return Arguments.text(arguments, name)
                .orElseThrow(() -> new TrinoException(INVALID_FUNCTION_ARGUMENT, name + " cannot be NULL"));
    }
}
