package dev.weft.sql.io.load;

import static io.trino.spi.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import io.trino.spi.TrinoException;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ArgumentSpecification;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.DescriptorArgument;
import io.trino.spi.function.table.DescriptorArgumentSpecification;
import io.trino.spi.function.table.ReturnTypeSpecification.GenericTable;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import java.util.List;
import java.util.Map;

/** A table function over the pieces of an upload. */
abstract class UploadFunction<H extends ConnectorTableFunctionHandle> extends TableFunction<H> {
    protected final Store store;
    protected final Uploads uploads;

    UploadFunction(
            String name, Class<H> handleType, List<ArgumentSpecification> arguments, Store store, Uploads uploads) {
        super(name, handleType, arguments, GenericTable.GENERIC_TABLE, "Used by weft load");
        this.store = store;
        this.uploads = uploads;
    }

    abstract PartReader.Reading read(H handle, String payload);

    @Override
    protected final TableFunctionProcessorProvider processors(H handle) {
        return Processors.ofParts(part -> new PartReader(read(handle, part.payload())));
    }

    final WorkUnit partNear(FileRef piece, Object payload) {
        return WorkUnit.near(store.holders(piece).stream().map(Member::id).toList(), Json.write(payload));
    }

    static ArgumentSpecification columnsArgument() {
        return DescriptorArgumentSpecification.builder()
                .name("COLUMNS")
                .defaultValue(null)
                .build();
    }

    static List<Descriptor.Field> columns(Map<String, Argument> arguments) {
        return ((DescriptorArgument) arguments.get("COLUMNS"))
                .getDescriptor()
                .map(Descriptor::getFields)
                .orElse(List.of());
    }

    static ArgumentSpecification textArgument(String name) {
        return Arguments.required(name, VARCHAR);
    }

    static String text(Map<String, Argument> arguments, String name) {
        return Arguments.text(arguments, name)
                .orElseThrow(() -> new TrinoException(INVALID_FUNCTION_ARGUMENT, name + " cannot be NULL"));
    }
}
