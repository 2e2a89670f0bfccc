package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.weft.training.encoding.exact.Moments;
import io.airlift.slice.SliceInput;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AccumulatorState;
import io.trino.spi.function.AccumulatorStateFactory;
import io.trino.spi.function.AccumulatorStateMetadata;
import io.trino.spi.function.AccumulatorStateSerializer;
import io.trino.spi.type.Type;
import java.util.List;

/** The moments of one group, or of whichever of many groups is current. */
@AccumulatorStateMetadata(
        stateFactoryClass = MomentsState.Factory.class,
        stateSerializerClass = MomentsState.Serializer.class)
public interface MomentsState extends AccumulatorState {
    Moments moments();

    final class Groups extends GroupedSums<Moments> implements MomentsState {
        Groups() {
            super(Moments::new, 2);
        }

        @Override
        public Moments moments() {
            return current();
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
            Moments all = state.moments();
            GroupedSums.write(all.count(), List.of(all.sum(), all.squares()), out);
        }

        @Override
        public void deserialize(Block block, int position, MomentsState state) {
            SliceInput in = VARBINARY.getSlice(block, position).getInput();
            long count = in.readLong();
            ((Groups) state).replaceCurrent(new Moments(count, GroupedSums.read(in), GroupedSums.read(in)));
        }
    }
}
