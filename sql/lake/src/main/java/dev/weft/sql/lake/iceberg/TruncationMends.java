package dev.weft.sql.lake.iceberg;

import static org.apache.iceberg.expressions.Expression.Operation.EQ;
import static org.apache.iceberg.expressions.Expression.Operation.GT;
import static org.apache.iceberg.expressions.Expression.Operation.GT_EQ;
import static org.apache.iceberg.expressions.Expression.Operation.IN;
import static org.apache.iceberg.expressions.Expression.Operation.LT;
import static org.apache.iceberg.expressions.Expression.Operation.LT_EQ;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.IntegerType;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.BoundPredicate;
import org.apache.iceberg.expressions.BoundReference;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.ResidualEvaluator;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;

/**
 * Cures for partitions that are made by truncation. The lowest numbers of a type truncate to a multiple that wraps round, so that their partition
 * seems to be the greatest. Weft stores no such number, but other writers do, and conditions must judge that partition by the numbers that
 * it holds, as they must a partition of one value. The engine's agent finds this class by its name.
 */
public final class TruncationMends {
    /** At a greater width, Iceberg's truncation of an integer overflows, so its partitions say nothing of their rows. */
    private static final int WIDEST_SOUND_TRUNCATION = 1 << 30;

    private static final Set<Expression.Operation> COMPARISONS = Set.of(LT, LT_EQ, GT, GT_EQ, EQ, IN);

    /** The types of which a transform can leave one value in each partition. */
    private static final Set<TypeID> ALONE_IN_A_PARTITION =
            Set.of(TypeID.INTEGER, TypeID.LONG, TypeID.DECIMAL, TypeID.DATE);

    /** A partition whose value has wrapped round, and whether a condition takes some or all of the numbers that it can hold. */
    private record Wrapped(PartitionField field, long value, boolean some, boolean all) {}

    private TruncationMends() {}

    @Fault(
            is =
                    "A range takes such a number, which another writer has stored, for a great one. An equality is never seen to take a whole partition of one value",
            cure = "A partition is judged by the values that it can hold",
            test = "`IcebergFiltersTest`")
    @Mend("/org/apache/iceberg/expressions/Projections$InclusiveProjection.predicate")
    public static Expression partitionsToRead(MethodHandle original, Object projection, BoundPredicate<?> condition)
            throws Throwable {
        var partitions = (Expression) original.invoke(projection, condition);
        var spec = (PartitionSpec)
                PrivateFields.read(projection, projection.getClass().getSuperclass(), "spec");
        for (Wrapped wrapped : wrappedPartitions(spec, condition)) {
            String name = wrapped.field().name();
            partitions = wrapped.some()
                    ? Expressions.or(partitions, Expressions.equal(name, wrapped.value()))
                    : Expressions.and(partitions, Expressions.notEqual(name, wrapped.value()));
        }
        return partitions;
    }

    /** What is left of a condition within one partition. A deletion of whole files goes by this. */
    @Fault.SameAs("TruncationMends.partitionsToRead")
    @Mend("/org/apache/iceberg/expressions/ResidualEvaluator$ResidualVisitor.predicate")
    public static Expression leftToTest(MethodHandle original, Object visitor, BoundPredicate<?> condition)
            throws Throwable {
        Object evaluator = PrivateFields.read(visitor, visitor.getClass(), "this$0");
        var spec =
                (PartitionSpec) PrivateFields.read(evaluator, visitor.getClass().getEnclosingClass(), "spec");
        var partition = (StructLike) PrivateFields.read(visitor, visitor.getClass(), "struct");
        for (Wrapped wrapped : wrappedPartitions(spec, condition)) {
            if (partition.get(spec.fields().indexOf(wrapped.field()), Object.class) instanceof Number value
                    && value.longValue() == wrapped.value()) {
                return wrapped.all()
                        ? Expressions.alwaysTrue()
                        : wrapped.some() ? condition : Expressions.alwaysFalse();
            }
        }
        var left = (Expression) original.invoke(visitor, condition);
        return left == condition && holdsOnlyANamedValue(spec, partition, condition) ? Expressions.alwaysTrue() : left;
    }

    /** Iceberg sees that a whole partition matches a range, but not an equality. So each value is put to it as a range. */
    private static boolean holdsOnlyANamedValue(PartitionSpec spec, StructLike partition, BoundPredicate<?> condition) {
        int column = condition.ref().fieldId();
        if ((condition.op() != EQ && condition.op() != IN)
                || !(condition.term() instanceof BoundReference<?>)
                || !ALONE_IN_A_PARTITION.contains(condition.term().type().typeId())
                || spec.getFieldsBySourceId(column).stream()
                        .noneMatch(field -> field.transform().preservesOrder())) {
            return false;
        }
        String name = spec.schema().findColumnName(column);
        return valuesIn(condition).stream()
                .map(value -> Expressions.and(
                        Expressions.greaterThanOrEqual(name, value), Expressions.lessThanOrEqual(name, value)))
                .map(range -> ResidualEvaluator.of(spec, range, true).residualFor(partition))
                .anyMatch(left -> left.op() == Expression.Operation.TRUE);
    }

    /** A bigint can also have the wrapped partition of integers, from before it was widened. No other number lies in either. */
    private static List<Wrapped> wrappedPartitions(PartitionSpec spec, BoundPredicate<?> condition) {
        boolean wide = condition.term().type() instanceof Types.LongType;
        if (!COMPARISONS.contains(condition.op()) || !(wide || condition.term().type() instanceof Types.IntegerType)) {
            return List.of();
        }
        @SuppressWarnings("unchecked")
        var comparison = (BoundPredicate<Object>) condition;
        LongPredicate takes = number -> comparison.test(wide ? (Object) number : (Object) (int) number);
        List<Wrapped> found = new ArrayList<>();
        for (PartitionField field : spec.getFieldsBySourceId(condition.ref().fieldId())) {
            int width = widthOf(field.transform());
            for (long least :
                    wide ? List.of(Long.MIN_VALUE, (long) Integer.MIN_VALUE) : List.of((long) Integer.MIN_VALUE)) {
                int excess = Math.floorMod(least, width);
                if (excess != 0 && width <= WIDEST_SOUND_TRUNCATION) {
                    long value = least == Integer.MIN_VALUE ? (int) (least - excess) : least - excess;
                    long greatest = least + (width - excess - 1);
                    // An answer can change only at a number that the condition names.
                    boolean some = LongStream.concat(LongStream.of(least, greatest), numbersIn(condition))
                            .anyMatch(number -> least <= number && number <= greatest && takes.test(number));
                    boolean all = condition.op() != IN && takes.test(least) && takes.test(greatest);
                    found.add(new Wrapped(field, value, some, all));
                }
            }
        }
        return found;
    }

    /** A bound that is truncated to below the least number wraps round, and would rule every partition out. */
    @Fault(
            is = "A number near the least is truncated to one near the greatest, and a width above 2^30 overflows",
            cure = "Such a bound or width skips no partition, and such a value is refused",
            test = "`IcebergFiltersTest`")
    @Mend("/org/apache/iceberg/transforms/Truncate$TruncateInteger.project")
    public static Object partitionsOfIntegers(
            MethodHandle original, Object truncate, String name, BoundPredicate<?> condition) throws Throwable {
        return cannotProject(truncate, condition, condition.op() == Expression.Operation.LT)
                ? null
                : original.invoke(truncate, name, condition);
    }

    @Fault.SameAs("TruncationMends.partitionsOfIntegers")
    @Mend("/org/apache/iceberg/transforms/Truncate$TruncateLong.project")
    public static Object partitionsOfBigints(
            MethodHandle original, Object truncate, String name, BoundPredicate<?> condition) throws Throwable {
        return partitionsOfIntegers(original, truncate, name, condition);
    }

    /** The same faults would show that a whole partition matches. They can come from the number just below the bound. */
    @Fault.SameAs("TruncationMends.partitionsOfIntegers")
    @Mend("/org/apache/iceberg/transforms/Truncate$TruncateInteger.projectStrict")
    public static Object wholePartitionsOfIntegers(
            MethodHandle original, Object truncate, String name, BoundPredicate<?> condition) throws Throwable {
        return cannotProject(truncate, condition, true) ? null : original.invoke(truncate, name, condition);
    }

    @Fault.SameAs("TruncationMends.partitionsOfIntegers")
    @Mend("/org/apache/iceberg/transforms/Truncate$TruncateLong.projectStrict")
    public static Object wholePartitionsOfBigints(
            MethodHandle original, Object truncate, String name, BoundPredicate<?> condition) throws Throwable {
        return wholePartitionsOfIntegers(original, truncate, name, condition);
    }

    private static boolean cannotProject(Object truncate, BoundPredicate<?> condition, boolean fromBelowTheBound) {
        int width = widthOf(truncate);
        if (width > WIDEST_SOUND_TRUNCATION) {
            // NULL has its own partition at any width, and Trino relies on that.
            return !condition.isUnaryPredicate();
        }
        if (!condition.isLiteralPredicate() || condition.op() == Expression.Operation.EQ) {
            return false;
        }
        var bound = (Number) condition.asLiteralPredicate().literal().value();
        long least = bound instanceof Integer ? Integer.MIN_VALUE : Long.MIN_VALUE;
        return isBelowFirstPartition(bound.longValue(), least, width)
                || (fromBelowTheBound && isBelowFirstPartition(bound.longValue() - 1, least, width));
    }

    @Fault.SameAs("TruncationMends.partitionsOfIntegers")
    @Mend("plugin/iceberg/PartitionTransforms.truncateInteger")
    public static long partitionOfInteger(MethodHandle original, Block values, int position, int width)
            throws Throwable {
        checkHasPartition(IntegerType.INTEGER.getInt(values, position), Integer.MIN_VALUE, width);
        return (long) original.invoke(values, position, width);
    }

    /** Such a number would be stored in a positive partition, where no filter for negative ones finds it. */
    @Fault.SameAs("TruncationMends.partitionsOfIntegers")
    @Mend("plugin/iceberg/PartitionTransforms.truncateBigint")
    public static long partitionOfBigint(MethodHandle original, Block values, int position, int width)
            throws Throwable {
        checkHasPartition(BigintType.BIGINT.getLong(values, position), Long.MIN_VALUE, width);
        return (long) original.invoke(values, position, width);
    }

    @Fault(
            is =
                    "A negative decimal whose truncation has a digit too many fails the commit, which is reported as in doubt",
            cure = "It is refused as it is written",
            test = "`IcebergFiltersTest`")
    @Mend("plugin/iceberg/PartitionTransforms.truncateShortDecimal")
    public static long partitionOfShortDecimal(
            MethodHandle original, DecimalType type, Block values, int position, BigInteger width) throws Throwable {
        checkHasPartition(Decimals.readBigDecimal(type, values, position), type, width);
        return (long) original.invoke(type, values, position, width);
    }

    @Fault.SameAs("TruncationMends.partitionOfShortDecimal")
    @Mend("plugin/iceberg/PartitionTransforms.truncateLongDecimal")
    public static Object partitionOfLongDecimal(
            MethodHandle original, DecimalType type, Block values, int position, BigInteger width) throws Throwable {
        checkHasPartition(Decimals.readBigDecimal(type, values, position), type, width);
        return original.invoke(type, values, position, width);
    }

    private static void checkHasPartition(BigDecimal value, DecimalType type, BigInteger width) {
        var truncated = new BigDecimal(
                value.unscaledValue().subtract(value.unscaledValue().mod(width)), value.scale());
        if (truncated.precision() > type.getPrecision()) {
            throw new TrinoException(
                    StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "%s is truncated to %s, which is too low for %s; partition the table in another way"
                            .formatted(value.toPlainString(), truncated.toPlainString(), type));
        }
    }

    private static void checkHasPartition(long value, long least, int width) {
        if (isBelowFirstPartition(value, least, width)) {
            throw new TrinoException(
                    StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "%d is too low to be truncated to a multiple of %d; partition the table in another way"
                            .formatted(value, width));
        }
    }

    private static boolean isBelowFirstPartition(long value, long least, int width) {
        return value < least + Math.floorMod(value, width);
    }

    static boolean isSound(Object transform) {
        return widthOf(transform) <= WIDEST_SOUND_TRUNCATION;
    }

    /** The width of a truncation. Any other transform has 1, at which nothing wraps round. */
    private static int widthOf(Object transform) {
        String text = transform.toString();
        return text.startsWith("truncate[") ? Integer.parseInt(text.replaceAll("\\D", "")) : 1;
    }

    private static LongStream numbersIn(BoundPredicate<?> condition) {
        return valuesIn(condition).stream().mapToLong(number -> ((Number) number).longValue());
    }

    private static Set<?> valuesIn(BoundPredicate<?> condition) {
        return condition.isSetPredicate()
                ? condition.asSetPredicate().literalSet()
                : Set.of(condition.asLiteralPredicate().literal().value());
    }
}
