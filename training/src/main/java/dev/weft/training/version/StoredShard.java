package dev.weft.training.version;

import dev.weft.language.KeyedTable;
import dev.weft.language.Slot;
import dev.weft.store.Store;
import dev.weft.tensor.Span;
import java.util.List;

/**
 * The stored rows of some {@linkplain KeyBuckets buckets} of a keyed table. A commit adds a run with the rows that changed,
 * and shares the older runs with earlier versions, so it costs nothing for the keys that were not met.
 *
 * @param slots the table's, with their {@code widths}
 * @param keys how many different keys its runs have
 * @param runs the latest first
 */
public record StoredShard(List<Slot> slots, List<Integer> widths, Span buckets, long keys, List<StoredRun> runs) {
    public StoredShard {
        slots = List.copyOf(slots);
        widths = List.copyOf(widths);
        runs = List.copyOf(runs);
    }

    public boolean isOf(KeyedTable table) {
        return slots.equals(table.slots());
    }

    /** Where a slot lies in a stored row. */
    public Span columnsOf(Slot slot) {
        int index = slots.indexOf(slot);
        int first =
                widths.subList(0, index).stream().mapToInt(Integer::intValue).sum();
        return new Span(first, first + widths.get(index));
    }

    /** The size of the latest row of each key, without the older rows that those have replaced. */
    public long bytes() {
        return keys
                * (Long.BYTES
                        + (long) Float.BYTES
                                * widths.stream().mapToInt(Integer::intValue).sum());
    }

    /** The latest row of each key in some of the buckets. */
    public RowCursor rows(Store store, Span wanted) {
        return RowCursor.latestOf(runsWithin(wanted).stream()
                .<RowCursor>map(run -> new RunCursor(store, run))
                .toList());
    }

    List<StoredRun> runsWithin(Span wanted) {
        return runs.stream()
                .filter(run -> run.buckets().overlaps(wanted))
                .map(run -> run.within(wanted))
                .toList();
    }
}
