package dev.weft.sql.tables.connector.write;

import static io.trino.spi.function.InvocationConvention.InvocationArgumentConvention.BLOCK_POSITION;
import static io.trino.spi.function.InvocationConvention.InvocationReturnConvention.FAIL_ON_NULL;
import static io.trino.spi.function.InvocationConvention.simpleConvention;

import com.google.common.base.Throwables;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SortOrder;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Sorts the rows of a merge or a correction by the table's sorting columns, as many at a time as fit in memory. The engine sorts those of an insert. */
final class SortedRuns {
    private static final TypeOperators OPERATORS = new TypeOperators();
    private static final long RUN_BYTES_MIN = 1 << 20;

    private final List<Type> types;
    private final int[] keys;
    private final List<MethodHandle> orders;
    private final WriterMemory memory;
    private final boolean yields;
    private final Consumer<Page> out;
    private final List<Page> pages = new ArrayList<>();
    private long heapBytes;

    /**
     * @param types of all channels, which move with their rows
     * @param yields whether its runs get shorter when the node has many writers. Merges are few, and their runs last
     */
    SortedRuns(List<Type> types, int[] keys, WriterMemory memory, boolean yields, Consumer<Page> out) {
        this.types = types;
        this.keys = keys;
        this.orders = Arrays.stream(keys)
                .mapToObj(key -> OPERATORS.getOrderingOperator(
                        types.get(key),
                        SortOrder.ASC_NULLS_LAST,
                        simpleConvention(FAIL_ON_NULL, BLOCK_POSITION, BLOCK_POSITION)))
                .toList();
        this.memory = memory;
        this.yields = yields;
        this.out = out;
    }

    synchronized void add(Page page) {
        if (keys.length == 0) {
            out.accept(page);
            return;
        }
        pages.add(page);
        hold(heapBytes + page.getRetainedSizeInBytes() + 2L * Long.BYTES * page.getPositionCount());
        if (heapBytes >= memory.bytesEach() / 2
                || (yields && heapBytes >= RUN_BYTES_MIN && memory.isCrowdedBy(heapBytes))) {
            flush();
        }
    }

    synchronized void flush() {
        var places = new LongArrayList(
                pages.stream().mapToInt(Page::getPositionCount).sum());
        for (int page = 0; page < pages.size(); page++) {
            for (int row = 0; row < pages.get(page).getPositionCount(); row++) {
                places.add((long) page << Integer.SIZE | row);
            }
        }
        places.sort(this::compare);
        var sorted = new PageBuilder(types);
        for (int index = 0; index < places.size(); index++) {
            long place = places.getLong(index);
            sorted.declarePosition();
            for (int channel = 0; channel < types.size(); channel++) {
                Block block = blockOf(place, channel);
                sorted.getBlockBuilder(channel)
                        .append(block.getUnderlyingValueBlock(), block.getUnderlyingValuePosition((int) place));
            }
            if (sorted.isFull() || index == places.size() - 1) {
                out.accept(sorted.build());
                sorted.reset();
            }
        }
        discard();
    }

    /** Lets go of the rows that wait. */
    synchronized void discard() {
        pages.clear();
        hold(0);
    }

    private void hold(long bytes) {
        if (yields) {
            memory.change(heapBytes, bytes);
        }
        heapBytes = bytes;
    }

    private int compare(long left, long right) {
        try {
            int order = 0;
            for (int key = 0; key < keys.length && order == 0; key++) {
                order = (int) orders.get(key)
                        .invokeExact(blockOf(left, keys[key]), (int) left, blockOf(right, keys[key]), (int) right);
            }
            return order;
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new IllegalStateException(e);
        }
    }

    private Block blockOf(long place, int channel) {
        return pages.get((int) (place >> Integer.SIZE)).getBlock(channel);
    }
}
