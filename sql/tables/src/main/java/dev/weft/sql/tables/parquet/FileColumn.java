package dev.weft.sql.tables.parquet;

import static io.trino.spi.type.BigintType.BIGINT;

import io.trino.spi.type.Type;

/** A column as files know it. */
public record FileColumn(String field, Type type) {
    public boolean isVector() {
        return type.equals(Vectors.TYPE);
    }

    /** The column beside this vector that holds its {@link VectorHash hashes}. */
    public FileColumn hashes() {
        return new FileColumn(field + "$hash", BIGINT);
    }
}
