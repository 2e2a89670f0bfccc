package dev.weft.executor.run;

import dev.weft.executor.FrozenRows;
import dev.weft.language.KeyBuckets;
import dev.weft.language.KeyedState;
import dev.weft.language.KeyedTable;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.SplitMix;
import dev.weft.tensor.sparse.SparseRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** The part of a {@link Rehearsal} that concerns keyed tables: their sparse inputs, and their rows in every version. */
final class KeyedRehearsal {
    /** The bags of a batch that is longer than this have over a thousand keys from here on. */
    static final int FIRST_LARGE_BAG = 3000;

    private record Share(KeyedTable table, Span buckets) {}

    private final Program program;
    private final KeyedState state;
    private final List<Map<KeyedTable, SortedMap<Long, Matrix>>> versions = new ArrayList<>();
    private final Map<Share, Long> fingerprints = new ConcurrentHashMap<>();

    KeyedRehearsal(Program program) {
        this.program = program;
        this.state = new KeyedState(program.keyedTables());
    }

    KeyedState state() {
        return state;
    }

    /** Input 0 has one key or none in each example, of which a few are very common. The others are bags. */
    static SparseRows keys(long iteration, int input, Span rows) {
        SparseRows.Builder builder = new SparseRows.Builder(rows.length());
        for (int row = rows.from(); row < rows.to(); row++) {
            SplittableRandom random = new SplittableRandom(SplitMix.mix(iteration * 8 + input) + row);
            int count = input == 0 ? Math.min(1, random.nextInt(10)) : row < FIRST_LARGE_BAG ? random.nextInt(5) : 3000;
            LongStream.generate(() -> SplitMix.mix((long) Math.exp(random.nextDouble(9))))
                    .limit(count)
                    .sorted()
                    .distinct()
                    .forEach(key -> builder.add(key, input == 0 ? 1 : (float) random.nextGaussian()));
            builder.endRow();
        }
        return builder.build();
    }

    /** Remembers the interpreter's rows as the next version. */
    void addVersion() {
        Map<KeyedTable, SortedMap<Long, Matrix>> version = new HashMap<>();
        for (KeyedTable table : program.keyedTables()) {
            SortedMap<Long, Matrix> rows = new TreeMap<>();
            for (Slot slot : table.slots()) {
                state.rowsOf(slot)
                        .forEach((key, part) ->
                                part.copyTo(rows.computeIfAbsent(key, _ -> Matrix.zeros(1, table.width()))
                                        .window(new Rect(Span.of(1), table.columnsOf(slot)))));
            }
            version.put(table, rows);
        }
        versions.add(version);
    }

    void addExpected(long version, Map<String, Long> into) {
        versions.get((int) version).forEach((table, rows) -> {
            into.put(version + " keys of " + table.slots(), (long) rows.size());
            into.put(
                    version + " " + table.slots(),
                    rows.entrySet().stream()
                            .mapToLong(row -> KeyedTable.fingerprint(row.getKey(), row.getValue()))
                            .sum());
        });
    }

    void beginRun() {
        fingerprints.clear();
    }

    void read(long version, KeyedTable table, Span buckets, ObjLongConsumer<Matrix> consumer) {
        versions.get((int) version).get(table).forEach((key, row) -> {
            if (buckets.contains(Span.of(1).shift(KeyBuckets.of(key)))) {
                consumer.accept(row, key);
                fingerprints.merge(new Share(table, buckets), KeyedTable.fingerprint(key, row), Long::sum);
            }
        });
    }

    /** Each node's versions must come in order. */
    void addFound(long version, FrozenRows rows, Map<String, Long> into) {
        long change = -rows.replacedFingerprint();
        Matrix row = Matrix.zeros(1, rows.table().width());
        long[] keys = rows.changedKeys();
        for (int index = 0; index < keys.length; index++) {
            rows.read(new Span(index, index + 1), row);
            change += KeyedTable.fingerprint(keys[index], row);
        }
        long fingerprint = fingerprints.merge(new Share(rows.table(), rows.buckets()), change, Long::sum);
        into.merge(version + " keys of " + rows.table().slots(), rows.storedKeys(), Long::sum);
        into.merge(version + " " + rows.table().slots(), fingerprint, Long::sum);
    }
}
