package dev.weft.sql.io.generate;

import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Optional;

/** A made-up table. Implementations are small records, which travel to the workers as the function's handle. */
interface Dataset extends ConnectorTableFunctionHandle {
    List<Descriptor.Field> columns();

    long rowCount();

    /** The rough size of a row, by which the table is cut into parts of a useful size. */
    default int rowBytes() {
        return 64;
    }

    /** @param row the row's number, from 0 */
    void write(long row, RowWriter out);

    static Descriptor.Field column(String name, Type type) {
        return new Descriptor.Field(name, Optional.of(type));
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new TrinoException(StandardErrorCode.INVALID_FUNCTION_ARGUMENT, otherwise);
        }
    }
}
