package dev.weft.executor.keyed;

import com.google.common.base.Suppliers;
import dev.weft.executor.FrozenRows;
import dev.weft.executor.memory.RowMemory;
import dev.weft.language.KeyedTable;
import dev.weft.language.KeyedUpdate;
import dev.weft.language.RowRule;
import dev.weft.language.Slot;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One node's share of the rows of a keyed table. Unlike all other state it is updated in place, since an iteration touches
 * so little of it. A version that is being saved keeps a copy of each of its rows that is overwritten meanwhile.
 *
 * <p>One thread loads, reads and updates it. Others freeze it and read what they froze.
 */
final class Shard {
    /** The stamp of a row that has not changed in this run. */
    private static final long LOADED = -1;

    private final KeyedTable table;
    private final Span buckets;
    private final RowMemory memory;
    private final RowStore rows;
    private final RowRule initial;
    /** The values of the row that is about to change. Guarded by the lock. */
    private final Matrix replacedRow;

    private final Map<Slot, Integer> firstColumns = new HashMap<>();
    private final List<Frozen> beingSaved = new ArrayList<>();

    /** Fair, so that a save that reads row after row cannot keep an update waiting. */
    private final Lock lock = new ReentrantLock(true);

    private KeyedUpdate compiled;
    private RowRule rule;
    private long frozenAt = LOADED;
    private LongStream.Builder changedKeys = LongStream.builder();
    private long replacedFingerprint;

    Shard(KeyedTable table, Span buckets, RowMemory memory) {
        this.table = table;
        this.buckets = buckets;
        this.memory = memory;
        this.rows = new RowStore(memory, table.width());
        this.replacedRow = Matrix.zeros(1, table.width());
        this.initial = new RowRule(table.initial());
        table.slots()
                .forEach(slot -> firstColumns.put(slot, table.columnsOf(slot).from()));
    }

    void load(Matrix row, long key) {
        rows.write(rows.add(key, LOADED), 0, row, 0);
    }

    /** Copies the keys' rows of one slot. A key that is not stored has its initial row, and stays unstored. */
    void read(Slot slot, long[] keys, Matrix into) {
        int[] found = find(keys);
        int firstColumn = firstColumns.get(slot);
        for (int index = 0; index < keys.length; index++) {
            if (found[index] != RowStore.ABSENT) {
                rows.read(found[index], firstColumn, into, index);
            }
        }
        forEachAbsent(keys, found, (index, initialRow) -> copyRow(initial.output(slot), initialRow, into, index));
    }

    /**
     * Applies an iteration's update to the rows of some keys.
     *
     * @param operands a matrix for each operand of the update, with a row for each key or one row for all
     */
    void update(long iteration, KeyedUpdate update, long[] keys, List<Matrix> operands) {
        if (compiled != update) {
            compiled = update;
            rule = new RowRule(update.rule());
        }
        lock.lock();
        try {
            int[] found = find(keys);
            for (int index = 0; index < keys.length; index++) {
                if (found[index] != RowStore.ABSENT) {
                    prepareToChange(keys[index], found[index], iteration);
                }
            }
            forEachAbsent(keys, found, (index, initialRow) -> {
                found[index] = rows.add(keys[index], iteration);
                changedKeys.add(keys[index]);
                firstColumns.forEach(
                        (slot, column) -> rows.write(found[index], column, initial.output(slot), initialRow));
            });
            for (int first = 0; first < keys.length; first += rule.capacity()) {
                Span some = new Span(first, Math.min(keys.length, first + rule.capacity()));
                gather(found, some, operands);
                rule.run(iteration, keys, some);
                putBack(found, some);
            }
        } finally {
            lock.unlock();
        }
    }

    /**
     * Keeps a version's rows readable while it is saved. The caller must have made that version's update, and no later
     * one.
     */
    Frozen freeze(long version) {
        lock.lock();
        try {
            Frozen frozen = new Frozen(version);
            beingSaved.add(frozen);
            frozenAt = version;
            changedKeys = LongStream.builder();
            replacedFingerprint = 0;
            return frozen;
        } finally {
            lock.unlock();
        }
    }

    /**
     * Finds the row of each key. In a loop that does nothing else, the processor can wait for several cache misses at
     * once.
     */
    private int[] find(long[] keys) {
        int[] found = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            found[index] = rows.find(keys[index]);
        }
        return found;
    }

    private interface AbsentKey {
        /** @param initialRow where the key's values are in the outputs of the initial rule */
        void accept(int index, int initialRow);
    }

    private void forEachAbsent(long[] keys, int[] found, AbsentKey consumer) {
        int[] absent = IntStream.range(0, keys.length)
                .filter(index -> found[index] == RowStore.ABSENT)
                .toArray();
        long[] absentKeys =
                Arrays.stream(absent).mapToLong(index -> keys[index]).toArray();
        for (int first = 0; first < absent.length; first += initial.capacity()) {
            Span some = new Span(first, Math.min(absent.length, first + initial.capacity()));
            initial.run(0, absentKeys, some);
            for (int row = 0; row < some.length(); row++) {
                consumer.accept(absent[first + row], row);
            }
        }
    }

    private void prepareToChange(long key, int row, long iteration) {
        long stamp = rows.stamp(row);
        if (stamp <= frozenAt) {
            rows.read(row, 0, replacedRow, 0);
            for (Frozen frozen : beingSaved) {
                frozen.preserve(key, stamp, replacedRow);
            }
            replacedFingerprint += KeyedTable.fingerprint(key, replacedRow);
            changedKeys.add(key);
        }
        rows.setStamp(row, iteration);
    }

    private void gather(int[] found, Span some, List<Matrix> operands) {
        rule.inputs().forEach((slot, into) -> {
            if (firstColumns.containsKey(slot)) {
                int firstColumn = firstColumns.get(slot);
                for (int row = 0; row < some.length(); row++) {
                    rows.read(found[some.from() + row], firstColumn, into, row);
                }
                return;
            }
            int operand = slot.indices().getFirst();
            Span wanted = compiled.operands().get(operand).isScattered() ? some : Span.of(1);
            operands.get(operand)
                    .window(new Rect(wanted, Span.of(into.cols())))
                    .copyTo(into.window(Rect.of(wanted.length(), into.cols())));
        });
    }

    private void putBack(int[] found, Span some) {
        for (Slot slot : rule.outputs()) {
            Matrix values = rule.output(slot);
            int firstColumn = firstColumns.get(slot);
            for (int row = 0; row < some.length(); row++) {
                rows.write(found[some.from() + row], firstColumn, values, row);
            }
        }
    }

    private static void copyRow(Matrix from, int fromRow, Matrix to, int toRow) {
        MemorySegment.copy(
                from.data(),
                from.byteOffset(fromRow, 0),
                to.data(),
                to.byteOffset(toRow, 0),
                (long) to.cols() * Float.BYTES);
    }

    final class Frozen implements FrozenRows {
        private final long version;
        private final long previous = frozenAt;
        private final long stored = rows.size();
        private final long replaced = replacedFingerprint;
        private final RowStore overwritten = new RowStore(memory, table.width());
        private final Supplier<long[]> keys;

        private Frozen(long version) {
            this.version = version;
            LongStream.Builder changed = changedKeys;
            this.keys = Suppliers.memoize(() -> {
                long[] sorted = changed.build().toArray();
                Arrays.sort(sorted);
                return sorted;
            });
        }

        @Override
        public KeyedTable table() {
            return table;
        }

        @Override
        public Span buckets() {
            return buckets;
        }

        @Override
        public long storedKeys() {
            return stored;
        }

        @Override
        public long[] changedKeys() {
            return keys.get();
        }

        @Override
        public long replacedFingerprint() {
            return replaced;
        }

        @Override
        public void read(Span among, Matrix into) {
            long[] sorted = keys.get();
            lock.lock();
            try {
                for (int row = 0; row < among.length(); row++) {
                    long key = sorted[among.from() + row];
                    int current = rows.find(key);
                    if (rows.stamp(current) <= version) {
                        rows.read(current, 0, into, row);
                    } else {
                        overwritten.read(overwritten.find(key), 0, into, row);
                    }
                }
            } finally {
                lock.unlock();
            }
        }

        private void preserve(long key, long stamp, Matrix values) {
            if (previous < stamp && stamp <= version) {
                overwritten.write(overwritten.add(key, stamp), 0, values, 0);
            }
        }

        void release() {
            lock.lock();
            try {
                beingSaved.remove(this);
                overwritten.release();
            } finally {
                lock.unlock();
            }
        }
    }
}
