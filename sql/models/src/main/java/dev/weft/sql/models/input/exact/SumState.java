package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.encoding.exact.TwoDoubles;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AccumulatorState;
import io.trino.spi.function.AccumulatorStateFactory;
import io.trino.spi.function.AccumulatorStateMetadata;
import io.trino.spi.function.AccumulatorStateSerializer;
import io.trino.spi.function.GroupedAccumulatorState;
import io.trino.spi.type.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The count and the exact sum of one group, or of whichever of many groups is current. A source may aggregate as many groups
 * as it has rows, so a group is three numbers in an array. Only what does not fit in two doubles goes to an object of its own.
 */
@AccumulatorStateMetadata(stateFactoryClass = SumState.Factory.class, stateSerializerClass = SumState.Serializer.class)
public interface SumState extends AccumulatorState {
    Groups groups();

    final class Groups implements SumState, GroupedAccumulatorState {
        private static final int COUNT = 0;
        private static final int HIGH = 1;
        private static final int LOW = 2;
        private static final int NUMBERS = 3;
        private static final int GROUPS_IN_A_PAGE = 1024;
        private static final int REST_BYTES = 200;

        /** This object, its empty map and its arrays' headers. They are most of a single group's state, of which a window holds many. */
        private static final int OWN_BYTES = 128;

        private final Map<Integer, ExactSum> rests = new HashMap<>();
        private double[][] pages = {new double[NUMBERS]};
        private long capacity = 1;
        private int group;
        private double[] page = pages[0];
        private int at;

        @Override
        public Groups groups() {
            return this;
        }

        void add(double value) {
            page[at + COUNT]++;
            addToSum(value);
        }

        void add(Groups other) {
            page[at + COUNT] += other.page[other.at + COUNT];
            addToSum(other.page[other.at + HIGH]);
            addToSum(other.page[other.at + LOW]);
            if (other.hasRest()) {
                rest().add(other.rest());
            }
        }

        long count() {
            return (long) page[at + COUNT];
        }

        double sum() {
            return hasRest() ? whole().value() : page[at + HIGH] + page[at + LOW];
        }

        double mean() {
            double quick = hasRest() ? Double.NaN : TwoDoubles.dividedBy(page[at + HIGH], page[at + LOW], count());
            return Double.isNaN(quick) ? whole().dividedBy(count()) : quick;
        }

        private void addToSum(double value) {
            double high = page[at + HIGH] + value;
            if (!(Math.abs(high) < TwoDoubles.SAFE_MAX)) {
                rest().add(value);
                return;
            }
            double lost = TwoDoubles.error(page[at + HIGH], value, high);
            double low = page[at + LOW] + lost;
            double lostAgain = TwoDoubles.error(page[at + LOW], lost, low);
            page[at + HIGH] = high;
            page[at + LOW] = low;
            if (lostAgain != 0) {
                rest().add(lostAgain);
            }
        }

        private boolean hasRest() {
            return !rests.isEmpty() && rests.containsKey(group);
        }

        private ExactSum rest() {
            return rests.computeIfAbsent(group, _ -> new ExactSum());
        }

        private ExactSum whole() {
            ExactSum whole = new ExactSum();
            whole.add(page[at + HIGH]);
            whole.add(page[at + LOW]);
            if (hasRest()) {
                whole.add(rest());
            }
            return whole;
        }

        @Override
        public void setGroupId(int id) {
            group = id;
            page = pages[id / GROUPS_IN_A_PAGE];
            at = id % GROUPS_IN_A_PAGE * NUMBERS;
        }

        @Override
        public void ensureCapacity(int size) {
            while (capacity < size) {
                int next = (int) (capacity / GROUPS_IN_A_PAGE);
                pages = next < pages.length ? pages : Arrays.copyOf(pages, 2 * next);
                pages[next] = Arrays.copyOf(next == 0 ? pages[0] : new double[0], GROUPS_IN_A_PAGE * NUMBERS);
                capacity = (next + 1L) * GROUPS_IN_A_PAGE;
                setGroupId(group);
            }
        }

        @Override
        public long getEstimatedSize() {
            return OWN_BYTES + capacity * NUMBERS * Double.BYTES + (long) rests.size() * REST_BYTES;
        }

        /** Copies the current group's state. Only window functions ask for that, and they have a single group. */
        @Override
        public AccumulatorState copy() {
            Groups copy = new Groups();
            copy.add(this);
            return copy;
        }
    }

    final class Factory implements AccumulatorStateFactory<SumState> {
        @Override
        public SumState createSingleState() {
            return new Groups();
        }

        @Override
        public SumState createGroupedState() {
            return new Groups();
        }
    }

    /** Writes the three numbers, and then the rest if there is one. */
    final class Serializer implements AccumulatorStateSerializer<SumState> {
        private static final int FIXED_BYTES = Groups.NUMBERS * Double.BYTES;

        @Override
        public Type getSerializedType() {
            return VARBINARY;
        }

        @Override
        public void serialize(SumState state, BlockBuilder out) {
            Groups groups = state.groups();
            byte[] rest = groups.hasRest() ? groups.rest().toBytes() : new byte[0];
            Slice bytes = Slices.allocate(FIXED_BYTES + rest.length);
            for (int number = 0; number < Groups.NUMBERS; number++) {
                bytes.setDouble(number * Double.BYTES, groups.page[groups.at + number]);
            }
            bytes.setBytes(FIXED_BYTES, rest);
            VARBINARY.writeSlice(out, bytes);
        }

        @Override
        public void deserialize(Block block, int position, SumState state) {
            Groups groups = state.groups();
            Slice bytes = VARBINARY.getSlice(block, position);
            for (int number = 0; number < Groups.NUMBERS; number++) {
                groups.page[groups.at + number] = bytes.getDouble(number * Double.BYTES);
            }
            if (bytes.length() > FIXED_BYTES) {
                groups.rests.put(
                        groups.group, ExactSum.fromBytes(bytes.getBytes(FIXED_BYTES, bytes.length() - FIXED_BYTES)));
            } else if (!groups.rests.isEmpty()) {
                groups.rests.remove(groups.group);
            }
        }
    }
}
