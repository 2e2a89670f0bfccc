package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.weft.training.encoding.exact.ExactSum;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.SliceInput;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.GroupedAccumulatorState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An object of exact sums for each group of an aggregate, of which one is current. */
abstract class GroupedSums<T> implements GroupedAccumulatorState {
    /** The usual size of one sum: half a dozen digits, as ordinary data gives. */
    private static final int SUM_BYTES = 120;

    private final List<@Nullable T> groups = new ArrayList<>();
    private final Supplier<T> empty;
    private final int sumsOfAGroup;
    private int current;

    GroupedSums(Supplier<T> empty, int sumsOfAGroup) {
        this.empty = empty;
        this.sumsOfAGroup = sumsOfAGroup;
        groups.add(null);
    }

    final T current() {
        T sums = groups.get(current);
        return sums == null ? replaceCurrent(empty.get()) : sums;
    }

    final T replaceCurrent(T sums) {
        groups.set(current, sums);
        return sums;
    }

    @Override
    public final void setGroupId(int group) {
        current = group;
    }

    @Override
    public final void ensureCapacity(int size) {
        while (groups.size() < size) {
            groups.add(null);
        }
    }

    @Override
    public final long getEstimatedSize() {
        return (long) groups.size() * sumsOfAGroup * SUM_BYTES;
    }

    static void write(long count, List<ExactSum> sums, BlockBuilder out) {
        var bytes = new DynamicSliceOutput(SUM_BYTES).appendLong(count);
        for (ExactSum sum : sums) {
            byte[] digits = sum.toBytes();
            bytes.appendInt(digits.length).appendBytes(digits);
        }
        VARBINARY.writeSlice(out, bytes.slice());
    }

    /** Reads the next of the sums that follow the count. */
    static ExactSum read(SliceInput in) {
        return ExactSum.fromBytes(in.readSlice(in.readInt()).getBytes());
    }
}
