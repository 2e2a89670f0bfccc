package dev.weft.sql.parquet;

import io.trino.spi.type.Type;

/** A column as files know it. */
public record FileColumn(String field, Type type) {
    public boolean isVector() {
        return type.equals(VectorPages.TYPE);
    }
}
