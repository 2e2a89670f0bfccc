package dev.weft.sql.models.input.exact;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.weft.training.encoding.exact.Comoments;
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

/** The comoments of one group, or of whichever of many groups is current. */
@AccumulatorStateMetadata(
        stateFactoryClass = ComomentsState.Factory.class,
        stateSerializerClass = ComomentsState.Serializer.class)
public interface ComomentsState extends AccumulatorState {
    Comoments moments();

    final class Groups extends GroupedSums<Comoments> implements ComomentsState {
        Groups() {
            super(Comoments::new, 5);
        }

        @Override
        public Comoments moments() {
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

    final class Factory implements AccumulatorStateFactory<ComomentsState> {
        @Override
        public ComomentsState createSingleState() {
            return new Groups();
        }

        @Override
        public ComomentsState createGroupedState() {
            return new Groups();
        }
    }

    final class Serializer implements AccumulatorStateSerializer<ComomentsState> {
        @Override
        public Type getSerializedType() {
            return VARBINARY;
        }

        @Override
        public void serialize(ComomentsState state, BlockBuilder out) {
            Comoments all = state.moments();
            GroupedSums.write(
                    all.count(),
                    List.of(
                            all.y().sum(),
                            all.y().squares(),
                            all.x().sum(),
                            all.x().squares(),
                            all.products()),
                    out);
        }

        @Override
        public void deserialize(Block block, int position, ComomentsState state) {
            SliceInput in = VARBINARY.getSlice(block, position).getInput();
            long count = in.readLong();
            ((Groups) state)
                    .replaceCurrent(new Comoments(
                            new Moments(count, GroupedSums.read(in), GroupedSums.read(in)),
                            new Moments(count, GroupedSums.read(in), GroupedSums.read(in)),
                            GroupedSums.read(in)));
        }
    }
}
