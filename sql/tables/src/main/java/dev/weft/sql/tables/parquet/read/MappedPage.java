package dev.weft.sql.tables.parquet.read;

import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** A page whose columns are derived from another's when they are first asked for. */
final class MappedPage implements SourcePage {
    private final SourcePage input;
    private final List<Function<SourcePage, Block>> outputs;
    private final Block[] derived;

    MappedPage(SourcePage input, List<Function<SourcePage, Block>> outputs) {
        this.input = input;
        this.outputs = outputs;
        this.derived = new Block[outputs.size()];
    }

    @Override
    public int getPositionCount() {
        return input.getPositionCount();
    }

    @Override
    public long getSizeInBytes() {
        return input.getSizeInBytes();
    }

    @Override
    public long getRetainedSizeInBytes() {
        return input.getRetainedSizeInBytes();
    }

    @Override
    public void retainedBytesForEachPart(ObjLongConsumer<Object> consumer) {
        input.retainedBytesForEachPart(consumer);
    }

    @Override
    public int getChannelCount() {
        return derived.length;
    }

    @Override
    public Block getBlock(int channel) {
        if (derived[channel] == null) {
            derived[channel] = outputs.get(channel).apply(input);
        }
        return derived[channel];
    }

    @Override
    public Page getPage() {
        Block[] blocks = new Block[derived.length];
        Arrays.setAll(blocks, this::getBlock);
        return new Page(getPositionCount(), blocks);
    }

    @Override
    public void selectPositions(int[] positions, int offset, int size) {
        input.selectPositions(positions, offset, size);
        Arrays.fill(derived, null);
    }
}
