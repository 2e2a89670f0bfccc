package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.encoding.exact.Moments;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AccumulatorState;
import io.trino.spi.function.AccumulatorStateFactory;
import io.trino.spi.function.AccumulatorStateMetadata;
import io.trino.spi.function.AccumulatorStateSerializer;
import io.trino.spi.function.GroupedAccumulatorState;
import io.trino.spi.type.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The moments of one group, or of whichever of many groups is current. */
@AccumulatorStateMetadata(
        stateFactoryClass = MomentsState.Factory.class,
        stateSerializerClass = MomentsState.Serializer.class)
public interface MomentsState extends AccumulatorState {
    Moments moments();

    void replace(Moments moments);

    final class Groups implements MomentsState, GroupedAccumulatorState {
        /** The usual size of a group's state: two sums of half a dozen digits, as ordinary data gives. */
        private static final int GROUP_BYTES = 240;

        private Moments[] groups = new Moments[1];
        private int current;

        @Override
        public Moments moments() {
            if (groups[current] == null) {
                groups[current] = new Moments();
            }
            return groups[current];
        }

        @Override
        public void replace(Moments moments) {
            groups[current] = moments;
        }

        @Override
        public void setGroupId(int group) {
            current = group;
        }

        @Override
        public void ensureCapacity(int size) {
            if (size > groups.length) {
                groups = Arrays.copyOf(groups, Math.max(size, groups.length + groups.length / 4));
            }
        }

        @Override
        public long getEstimatedSize() {
            return (long) groups.length * GROUP_BYTES;
        }

        /** Copies the current group's state. Only window functions ask for that, and they have a single group. */
        @Override
        public AccumulatorState copy() {
            Groups copy = new Groups();
            copy.moments().add(moments());
            return copy;
        }
    }

    final class Factory implements AccumulatorStateFactory<MomentsState> {
        @Override
        public MomentsState createSingleState() {
            return new Groups();
        }

        @Override
        public MomentsState createGroupedState() {
            return new Groups();
        }
    }

    final class Serializer implements AccumulatorStateSerializer<MomentsState> {
        @Override
        public Type getSerializedType() {
            return VARBINARY;
        }

        @Override
        public void serialize(MomentsState state, BlockBuilder out) {
            byte[] sum = state.moments().sum().toBytes();
            byte[] squares = state.moments().squares().toBytes();
            ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + Integer.BYTES + sum.length + squares.length);
            bytes.putLong(state.moments().count()).putInt(sum.length).put(sum).put(squares);
            VARBINARY.writeSlice(out, Slices.wrappedBuffer(bytes.array()));
        }

        @Override
        public void deserialize(Block block, int position, MomentsState state) {
            ByteBuffer bytes = VARBINARY.getSlice(block, position).toByteBuffer();
            long count = bytes.getLong();
            ExactSum sum = read(bytes, bytes.getInt());
            state.replace(new Moments(count, sum, read(bytes, bytes.remaining())));
        }

        private static ExactSum read(ByteBuffer bytes, int length) {
            byte[] sum = new byte[length];
            bytes.get(sum);
            return ExactSum.fromBytes(sum);
        }
    }
}
