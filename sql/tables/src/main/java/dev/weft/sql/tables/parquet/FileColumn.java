package dev.weft.sql.tables.parquet;

import static io.trino.spi.type.BigintType.BIGINT;

import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.spi.type.Type;

/**
 * A column as files know it.
 *
 * @param bloomFilter matters only to a writer
 */
public record FileColumn(String field, Type type, CutTimes cutTimes, boolean bloomFilter) {
    public FileColumn(String field, Type type) {
        this(field, type, CutTimes.NEVER_WIDENED, false);
    }

    public FileColumn withBloomFilter(boolean wanted) {
        return new FileColumn(field, type, cutTimes, wanted);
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
