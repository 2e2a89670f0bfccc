package dev.weft.sql.trino.window;

import dev.weft.sql.preempt.Checkpoint;
import io.trino.operator.PagesIndex;
import io.trino.operator.PagesIndexComparator;
import io.trino.operator.PagesIndexOrdering;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Sorts by merging, which reads the pages mostly in their order and gains from rows that arrive in the order of their times. */
public final class MergingOrder extends PagesIndexOrdering {
    public MergingOrder(PagesIndexOrdering usual) {
        super(usual.getComparator());
    }

    @Override
    public void sort(PagesIndex rows, int from, int to) {
        PagesIndexComparator comparator = getComparator();
        int[] order = new int[to - from];
        Arrays.setAll(order, place -> from + place);
        IntArrays.mergeSort(order, (left, right) -> {
            Checkpoint.pass();
            return comparator.compareTo(rows, left, right);
        });
        long[] addresses = rows.getValueAddresses().elements();
        long[] unsorted = Arrays.copyOfRange(addresses, from, to);
        for (int place = 0; place < order.length; place++) {
            addresses[from + place] = unsorted[order[place] - from];
        }
    }
}
