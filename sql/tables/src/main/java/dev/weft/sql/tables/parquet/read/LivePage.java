package dev.weft.sql.tables.parquet.read;

import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.connector.SourcePage;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** A page without its deleted rows. A column is still decoded only when it is asked for. */
final class LivePage implements SourcePage {
    private final SourcePage stored;
    private final Block[] blocks;
    private int[] positions;

    private LivePage(SourcePage stored, int[] positions) {
        this.stored = stored;
        this.blocks = new Block[stored.getChannelCount()];
        this.positions = positions;
    }

    /** @param firstRow the position in its file of the page's first row, which the others follow without a gap */
    static SourcePage of(SourcePage stored, long firstRow, RoaringBitmap deleted) {
        int rows = stored.getPositionCount();
        int gone = deleted.isEmpty() ? 0 : (int) deleted.rangeCardinality(firstRow, firstRow + rows);
        if (gone == 0) {
            return stored;
        }
        int[] live = new int[rows - gone];
        PeekableIntIterator gaps = deleted.getIntIterator();
        gaps.advanceIfNeeded((int) firstRow);
        for (int row = 0, count = 0; count < live.length; row++) {
            for (long gap = gaps.hasNext() ? Math.min(gaps.next() - firstRow, rows) : rows; row < gap; row++) {
                live[count++] = row;
            }
        }
        return new LivePage(stored, live);
    }

    @Override
    public int getPositionCount() {
        return positions.length;
    }

    @Override
    public long getSizeInBytes() {
        return stored.getSizeInBytes();
    }

    @Override
    public long getRetainedSizeInBytes() {
        return stored.getRetainedSizeInBytes();
    }

    @Override
    public void retainedBytesForEachPart(ObjLongConsumer<Object> consumer) {
        stored.retainedBytesForEachPart(consumer);
    }

    @Override
    public int getChannelCount() {
        return blocks.length;
    }

    @Override
    public Block getBlock(int channel) {
        if (blocks[channel] == null) {
            Block all = stored.getBlock(channel);
            // A flat block stays flat and a dictionary keeps its values, so the engine treats them as it would the
            // stored ones.
            blocks[channel] = all instanceof ValueBlock
                    ? all.copyPositions(positions, 0, positions.length)
                    : all.getPositions(positions, 0, positions.length);
        }
        return blocks[channel];
    }

    @Override
    public Page getPage() {
        Block[] all = new Block[blocks.length];
        Arrays.setAll(all, this::getBlock);
        return new Page(positions.length, all);
    }

    @Override
    public void selectPositions(int[] selected, int offset, int size) {
        int[] before = positions;
        positions = new int[size];
        Arrays.setAll(positions, index -> before[selected[offset + index]]);
        Arrays.fill(blocks, null);
    }
}
