package dev.weft.sql.tables.parquet;

import static io.trino.spi.type.BigintType.BIGINT;

import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.spi.type.Type;

/** A column as files know it. */
public record FileColumn(String field, Type type, CutTimes cutTimes) {
    public FileColumn(String field, Type type) {
        this(field, type, CutTimes.NEVER_WIDENED);
    }

    /** How to read it from the file that has this footer. */
    public StoredType storedIn(ParquetMetadata footer) {
        return new StoredType(cutTimes.toRead(type, footer.getFileMetaData().getCreatedBy()));
    }

    public boolean isVector() {
        return type.equals(Vectors.TYPE);
    }

    /** The column beside this vector that holds its {@link VectorHash hashes}. */
    public FileColumn hashes() {
        return new FileColumn(field + "$hash", BIGINT);
    }
}
