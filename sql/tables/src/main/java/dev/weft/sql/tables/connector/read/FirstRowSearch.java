package dev.weft.sql.tables.connector.read;

import static io.trino.spi.function.InvocationConvention.InvocationArgumentConvention.NEVER_NULL;
import static io.trino.spi.function.InvocationConvention.InvocationReturnConvention.FAIL_ON_NULL;

import com.google.common.base.Throwables;
import dev.weft.sql.tables.catalog.FileFilter;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.handle.FirstRows;
import dev.weft.sql.tables.connector.handle.FirstRows.End;
import dev.weft.sql.tables.connector.handle.FirstRows.Order;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.sql.tables.parquet.read.DecodingMemory;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.TypeUtils;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Answers {@link FirstRows} on the gateway, by reading the key and the condition's columns in the most promising row groups. Any rows that
 * it has found justify its answer, so it may stop when it likes, and bounds that mislead it cost only time. See journal/stopping-early.md.
 */
public final class FirstRowSearch {
    /** The most work that it does, in bytes read. A decoded row and an opened file count too. */
    private static final long WORK_MAX = 12 << 20;

    /** Once it has enough rows, it spends no more than this on better ones, since a key that is in no order would have it go on for ever. */
    private static final long BETTERING_WORK_MAX = 4 << 20;

    /** A condition may cost anything, and here it runs on one thread, before the query is admitted. */
    private static final long CONDITION_NANOS_MAX = TimeUnit.SECONDS.toNanos(2);

    /** A whole page could take minutes between two looks at the clock. */
    private static final int ROWS_BETWEEN_LOOKS = 128;

    private static final long ROW_WORK = 4;
    private static final long OPENING_WORK = 128 << 10;
    private static final long KEYS_MAX = 100_000;

    /** Texts may be a thousand times larger than they are stored. So many of their bytes count as one that is read. */
    private static final long DECODED_BYTES_PER_WORK = 16;

    /** The most that the texts among the best keys may take. */
    private static final long KEY_BYTES_MAX = 4 << 20;

    /** After this wait for memory, the scan does without the search. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final TypeOperators OPERATORS = new TypeOperators();

    private final Store store;
    private final TableVersion version;
    private final FirstRows wanted;
    private final List<FileColumn> columns;
    private final Predicate<ManifestEntry> scanned;
    private final DecodingMemory.Booking memory = DecodingMemory.OF_NODE.book(PATIENCE);
    private long workLeft = WORK_MAX;
    private long conditionNanos;
    private boolean compiled;

    public FirstRowSearch(Store store, TableVersion version, FirstRows wanted) {
        this.store = store;
        this.version = version;
        this.wanted = wanted;
        this.columns = Stream.concat(wanted.columns().stream(), wanted.order().map(Order::key).stream())
                .distinct()
                .map(WeftColumn::inFile)
                .toList();
        this.scanned = wanted.scan().files(version, TupleDomain.all());
    }

    /** Empty if it did not find enough rows. */
    public Optional<?> answer(ManifestTree manifests) {
        try (memory) {
            return wanted.order().isPresent()
                    ? leading(manifests, wanted.order().get())
                    : end(manifests);
        } catch (StoreException | TrinoException _) {
            // The scan itself outlasts a node's absence, counts its memory, and reports a lost file or a row on which
            // the condition fails.
            return Optional.empty();
        }
    }

    private Optional<End> end(ManifestTree manifests) {
        TupleDomain<String> predicate = wanted.scan().predicateWith(TupleDomain.all());
        ManifestTree.Cursor files = manifests.files(version.roots());
        long found = 0;
        while (workLeft > 0 && files.next(scanned).orElse(null) instanceof ManifestEntry file) {
            RoaringBitmap deleted = deletedIn(file);
            try (DataFileReader rows = open(file, deleted, 0, file.ref().size(), predicate)) {
                bookFor(rows);
                while (isAffordable(rows) && rows.getNextSourcePage() instanceof SourcePage page) {
                    found += matches(page).length;
                    chargeFor(page);
                    if (found >= wanted.count()) {
                        return Optional.of(new End(file.ref(), rows.startOfCurrentGroup() + 1));
                    }
                }
                workLeft -= workOf(rows);
            }
        }
        return Optional.empty();
    }

    private Optional<Domain> leading(ManifestTree manifests, Order order) {
        if (wanted.count() > KEYS_MAX) {
            return Optional.empty();
        }
        var best = new BestKeys(order);
        ManifestTree.Cursor files = manifests.files(version.roots(), byPromise(order));
        while (workLeft > 0
                && files.next(new FileFilter(version.definition(), best.betterRows()).and(scanned))
                                .orElse(null)
                        instanceof ManifestEntry file) {
            searchGroups(file, order, best);
        }
        return best.areEnough() ? Optional.of(best.beyondTheLast(true)) : Optional.empty();
    }

    private void searchGroups(ManifestEntry file, Order order, BestKeys best) {
        RoaringBitmap deleted = deletedIn(file);
        List<Long> starts;
        try (DataFileReader whole = open(file, deleted, 0, file.ref().size(), best.betterRows())) {
            starts = whole.groupStartsBy(order.key().field(), order.descending());
            workLeft -= workOf(whole);
        }
        for (int group = 0; group < starts.size() && workLeft > 0; group++) {
            boolean hadEnough = best.areEnough();
            try (DataFileReader rows = open(file, deleted, starts.get(group), 1, best.betterRows())) {
                if (!rows.hasGroups()) {
                    // Those that follow promise even less.
                    return;
                }
                bookFor(rows);
                while (workLeft > 0 && rows.getNextSourcePage() instanceof SourcePage page) {
                    best.offer(page);
                    chargeFor(page);
                }
                workLeft -= workOf(rows);
            }
            workLeft = best.areEnough() && !hadEnough ? Math.min(workLeft, BETTERING_WORK_MAX) : workLeft;
        }
    }

    /**
     * Ends the search if the condition has taken too long, and then gives only the rows that it has found so far. Waiting for disks does not
     * count, nor the first call, which compiles it.
     */
    private int[] matches(SourcePage page) {
        Page tested =
                page.getColumns(IntStream.range(0, wanted.columns().size()).toArray());
        IntStream.Builder rows = IntStream.builder();
        for (int first = 0; first < tested.getPositionCount() && workLeft > 0; first += ROWS_BETWEEN_LOOKS) {
            Page some = tested.getRegion(first, Math.min(ROWS_BETWEEN_LOOKS, tested.getPositionCount() - first));
            long start = System.nanoTime();
            for (int row : wanted.matches().apply(SourcePage.create(some))) {
                rows.add(first + row);
            }
            conditionNanos += compiled ? System.nanoTime() - start : 0;
            compiled = true;
            workLeft = conditionNanos > CONDITION_NANOS_MAX ? 0 : workLeft;
        }
        return rows.build().toArray();
    }

    private void bookFor(DataFileReader rows) {
        long bytes = DecodingMemory.READER_COPIES * rows.rowBytesMax();
        memory.raiseTo(bytes + (wanted.order().isPresent() ? KEY_BYTES_MAX : 0));
        DecodingMemory.requireRoom(bytes);
    }

    private void chargeFor(SourcePage decoded) {
        workLeft -= decoded.getSizeInBytes() / DECODED_BYTES_PER_WORK;
    }

    private RoaringBitmap deletedIn(ManifestEntry file) {
        return file.deleted().read(store);
    }

    private DataFileReader open(
            ManifestEntry file, RoaringBitmap deleted, long start, long length, TupleDomain<String> predicate) {
        return new DataFileReader(
                store::read,
                file.ref(),
                deleted,
                start,
                length,
                columns,
                file.rowBytes(),
                predicate,
                MemoryContext.NO_LIMIT);
    }

    private boolean isAffordable(DataFileReader rows) {
        return workOf(rows) < workLeft;
    }

    private static long workOf(DataFileReader rows) {
        return OPENING_WORK
                + rows.getCompletedBytes()
                + ROW_WORK * rows.getCompletedPositions().orElse(0);
    }

    /** A manifest without bounds comes first, since it may hide anything, and a file without them last. */
    private static Comparator<ManifestEntry> byPromise(Order order) {
        Comparator<byte[]> keys = Arrays::compareUnsigned;
        return Comparator.comparing((ManifestEntry entry) -> !entry.ref().manifest() || bound(entry, order) != null)
                .thenComparing(
                        entry -> bound(entry, order), Comparator.nullsLast(order.descending() ? keys.reversed() : keys))
                .thenComparing(entry -> entry.ref().manifest());
    }

    private static byte @Nullable [] bound(ManifestEntry entry, Order order) {
        ColumnSummary summary = entry.columns().get(order.key().field());
        if (summary == null) {
            return null;
        }
        return order.descending() ? summary.max() : summary.min();
    }

    /** The best keys so far of the rows that meet the condition. It passes over NULL and NaN, which lie in no range. */
    private final class BestKeys {
        private final Order order;
        private final Type type;
        private final MethodHandle comparison;
        private final PriorityQueue<Object> worstFirst = new PriorityQueue<>(this::compare);
        private long textBytes;

        BestKeys(Order order) {
            this.order = order;
            this.type = order.key().type();
            this.comparison = OPERATORS
                    .getComparisonUnorderedLastOperator(
                            type, InvocationConvention.simpleConvention(FAIL_ON_NULL, NEVER_NULL, NEVER_NULL))
                    .asType(MethodType.methodType(long.class, Object.class, Object.class));
        }

        void offer(SourcePage page) {
            int[] rows = matches(page);
            if (rows.length == 0) {
                return;
            }
            Block keys = page.getBlock(columns.indexOf(order.key().inFile()));
            for (int index = 0; index < rows.length && textBytes <= KEY_BYTES_MAX; index++) {
                // Rows often rise, and few are kept if the best come first.
                int row = rows[order.descending() ? rows.length - 1 - index : index];
                Object key = TypeUtils.readNativeValue(type, keys, row);
                if (key != null
                        && !TypeUtils.isFloatingPointNaN(type, key)
                        && (!areEnough() || compare(key, worstFirst.element()) > 0)) {
                    keep(key);
                }
            }
        }

        /** A text is copied, since it would keep its whole page. */
        private void keep(Object key) {
            if (areEnough() && worstFirst.remove() instanceof Slice displaced) {
                textBytes -= displaced.length();
            }
            if (key instanceof Slice text) {
                textBytes += text.length();
                workLeft = textBytes > KEY_BYTES_MAX ? 0 : workLeft;
            }
            worstFirst.add(key instanceof Slice text ? text.copy() : key);
        }

        boolean areEnough() {
            return worstFirst.size() == wanted.count();
        }

        TupleDomain<String> betterRows() {
            return wanted.scan()
                    .predicateWith(TupleDomain.withColumnDomains(
                            Map.of(order.key(), areEnough() ? beyondTheLast(false) : Domain.notNull(type))));
        }

        Domain beyondTheLast(boolean withTies) {
            Object last = worstFirst.element();
            Range range;
            if (order.descending()) {
                range = withTies ? Range.greaterThanOrEqual(type, last) : Range.greaterThan(type, last);
            } else {
                range = withTies ? Range.lessThanOrEqual(type, last) : Range.lessThan(type, last);
            }
            return Domain.create(ValueSet.ofRanges(range), false);
        }

        private int compare(Object left, Object right) {
            try {
                return Long.signum((long) comparison.invokeExact(left, right)) * (order.descending() ? 1 : -1);
            } catch (Throwable e) {
                Throwables.throwIfUnchecked(e);
                throw new AssertionError(e);
            }
        }
    }
}
