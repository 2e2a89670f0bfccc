package dev.weft.training.input.scan;

import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** Does one node's share of a {@link SourceScan.OfHeldOut}. Several threads may fill it at once, each through its own lane. */
interface HeldOutUse extends AutoCloseable {
    interface Lane {
        /**
         * @param rows those of the page that are held out. A row that stands for several copies comes once for each
         * @param names for each of them, see {@link RowHashes#ofCopy}
         */
        void add(RowPage page, int[] rows, long[] names);
    }

    Lane openHeldOut(List<SourceColumn> columns);

    /** The findings of all lanes, as JSON. */
    byte[] report();

    /** Only a use that is part of a job's first pass can be kept. */
    default void save(DataOutput out) throws IOException {
        throw new UnsupportedOperationException();
    }

    default void load(DataInput in) throws IOException {
        throw new UnsupportedOperationException();
    }

    @Override
    default void close() {}
}
