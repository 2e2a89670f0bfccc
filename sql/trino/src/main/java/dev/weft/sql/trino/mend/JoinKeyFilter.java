package dev.weft.sql.trino.mend;

import io.trino.operator.project.InputChannels;
import io.trino.operator.project.SelectedPositions;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SourcePage;
import io.trino.sql.gen.columnar.ColumnarFilter;
import io.trino.sql.gen.columnar.FilterEvaluator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Drops the rows of one split that its joins have no use for, by whatever is known of their keys when each page is read. */
final class JoinKeyFilter implements ColumnarFilter {
    /** A column is no longer looked at once it has let most of so many rows pass. */
    private static final int TRIAL_ROWS = 4096;

    private static final double PASSING_MAX = 0.7;

    private final Supplier<Keys> latest;
    private final InputChannels channels;
    private @Nullable InUse inUse;

    /**
     * What is known at one time, which a task's splits share. Trino keeps it as the supplier of its own filter.
     *
     * @param others filters by the keys that have no bits
     */
    record Keys(Map<Integer, KeyBits> bitsByChannel, Supplier<?> others) implements Supplier<FilterEvaluator> {
        @Override
        public FilterEvaluator get() {
            return (FilterEvaluator) others.get();
        }
    }

    private record InUse(Keys keys, FilterEvaluator others, List<Sieve> sieves) {}

    private static final class Sieve {
        private final int channel;
        private final KeyBits bits;
        private long seen;
        private long passed;

        Sieve(Map.Entry<Integer, KeyBits> column) {
            this.channel = column.getKey();
            this.bits = column.getValue();
        }

        int keep(SourcePage page, int[] rows, int count) {
            if (count == 0 || (seen > TRIAL_ROWS && passed > PASSING_MAX * seen)) {
                return count;
            }
            int kept = bits.keep(page.getBlock(channel), rows, count);
            seen += count;
            passed += kept;
            return kept;
        }
    }

    JoinKeyFilter(int channels, Supplier<Keys> latest) {
        this.channels = new InputChannels(IntStream.range(0, channels).toArray());
        this.latest = latest;
    }

    @Override
    public int filterPositionsRange(ConnectorSession session, int[] kept, int offset, int size, SourcePage page) {
        return filter(session, SelectedPositions.positionsRange(offset, size), page, kept);
    }

    @Override
    public int filterPositionsList(
            ConnectorSession session, int[] kept, int[] rows, int offset, int size, SourcePage page) {
        return filter(session, SelectedPositions.positionsList(rows, offset, size), page, kept);
    }

    @Override
    public InputChannels getInputChannels() {
        return channels;
    }

    private int filter(ConnectorSession session, SelectedPositions rows, SourcePage page, int[] kept) {
        Keys keys = latest.get();
        InUse filters = inUse;
        if (filters == null || !filters.keys().equals(keys)) {
            filters = new InUse(
                    keys,
                    keys.get(),
                    keys.bitsByChannel().entrySet().stream().map(Sieve::new).toList());
            inUse = filters;
        }
        SelectedPositions left = filters.others().evaluate(session, rows, page).selectedPositions();
        int count = left.size();
        if (left.isList()) {
            System.arraycopy(left.getPositions(), left.getOffset(), kept, 0, count);
        } else {
            for (int index = 0; index < count; index++) {
                kept[index] = left.getOffset() + index;
            }
        }
        for (Sieve sieve : filters.sieves()) {
            count = sieve.keep(page, kept, count);
        }
        return count;
    }
}
