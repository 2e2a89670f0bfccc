package dev.weft.sql.connector;

import dev.weft.sql.parquet.FileColumn;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.type.Type;

/** A column of a stored or a provided table. A provided column's field is its name. */
public record WeftColumn(String name, String field, Type type) implements ColumnHandle {
    FileColumn inFile() {
        return new FileColumn(field, type);
    }

    @Override
    public String toString() {
        return name + ":" + type.getDisplayName();
    }
}
