package dev.weft.sql.trino.mend;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.SmallintType.SMALLINT;
import static io.trino.spi.type.TinyintType.TINYINT;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.spi.type.Type;
import java.lang.invoke.MethodHandle;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;

/** Cures for the skipping of row groups in Parquet files, whose columns may be stored in another width than they are read in. */
public final class ParquetMends {
    private ParquetMends() {}

    /**
     * A bloom filter holds hashes of the stored bytes. Trino hashes a whole number in the width of its SQL type, and a
     * floating one by its bits, which differ between the two zeros too.
     */
    @Fault(
            is = "A bloom filter hides the rows of a widened column, and -0.0 from `= 0`",
            cure = "A whole number is looked up in both widths, and a floating one not at all",
            test = "`IcebergFiltersTest`")
    @Mend("parquet/predicate/TupleDomainParquetPredicate.checkInBloomFilter")
    public static boolean mayHold(MethodHandle original, Object filter, Object value, Type type) throws Throwable {
        if (type == BIGINT || type == INTEGER || type == SMALLINT || type == TINYINT) {
            long lowerHalf = ((Number) value).intValue();
            return (boolean) original.invoke(filter, value, BIGINT)
                    || (boolean) original.invoke(filter, lowerHalf, INTEGER);
        }
        return type == DOUBLE || type == REAL || (boolean) original.invoke(filter, value, type);
    }

    /** Trino takes the bounds of a double for doubles, also in a file from the time when the column was a real. */
    @Fault(
            is =
                    "A file is called corrupt once its `real` is read as a `double`, or its unsigned `integer` as a `bigint`",
            cure = "Its bounds are widened",
            test = "`IcebergFiltersTest`")
    @Mend("parquet/predicate/TupleDomainParquetPredicate.getDomain")
    public static Object valuesBetween(
            MethodHandle original,
            ColumnDescriptor column,
            Type type,
            List<?> lows,
            List<?> highs,
            boolean nulls,
            Object zone)
            throws Throwable {
        return type == DOUBLE || (type == BIGINT && WideningMends.isUnsignedInt(column))
                ? original.invoke(column, type, widened(lows), widened(highs), nulls, zone)
                : original.invoke(column, type, lows, highs, nulls, zone);
    }

    private static List<Object> widened(List<?> bounds) {
        return bounds.stream()
                .<Object>map(bound -> switch (bound) {
                    case Float narrow -> narrow.doubleValue();
                    case Integer unsigned -> Integer.toUnsignedLong(unsigned);
                    default -> bound;
                })
                .toList();
    }
}
