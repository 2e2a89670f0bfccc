package dev.weft.sql.tables.parquet;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.SmallintType.SMALLINT;
import static io.trino.spi.type.TinyintType.TINYINT;
import static io.trino.spi.type.UuidType.UUID;
import static io.trino.spi.type.VarbinaryType.VARBINARY;

import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Parquet's Bloom filters, of which a column has one in each row group where it has no complete dictionary. */
public final class BloomFilters {
    /** One byte for each row of a full row group, which lets 3% of absent values through. */
    public static final int BYTES_MAX = 128 << 10;

    /** The filters of more columns would take most of a writer's memory, and leave it none for rows. */
    public static final int COLUMNS_MAX = 64;

    private BloomFilters() {}

    public static boolean supports(Type type) {
        return type instanceof VarcharType
                || List.of(INTEGER, BIGINT, UUID, VARBINARY).contains(type);
    }

    /** Whether a stored column's filter may be asked for values of a type. A number's hash depends on its width, which a widening changes. */
    public static boolean hashesAlike(ColumnDescriptor stored, Type type) {
        PrimitiveTypeName width = stored.getPrimitiveType().getPrimitiveTypeName();
        return type.equals(BIGINT)
                ? width == PrimitiveTypeName.INT64
                : width == PrimitiveTypeName.INT32
                        || !List.of(TINYINT, SMALLINT, INTEGER).contains(type);
    }
}
