package dev.weft.sql.models.input.cells;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.RealType.REAL;

import dev.weft.sql.tables.parquet.read.VectorStubs;
import dev.weft.training.encoding.Cells;
import io.trino.spi.block.Block;
import io.trino.spi.type.ArrayType;
import java.util.function.ObjDoubleConsumer;

/** A column of vectors that came as stubs. A hash is at hand; anything else reads the row from its file. */
final class StubCells implements Cells {
    private static final ArrayType VECTOR = new ArrayType(REAL);

    private final VectorStubs stubs;
    private final VectorStubs.Fetcher fetcher;
    private int fetchedRow = -1;
    private Block fetchedBlock;
    private BlockCells fetched;
    private int position;

    StubCells(Block block, VectorStubs.Fetcher fetcher) {
        stubs = new VectorStubs(block);
        this.fetcher = fetcher;
    }

    @Override
    public long hash(int row) {
        return stubs.hash(row);
    }

    @Override
    public void hashes(long[] into) {
        new BlockCells(BIGINT, stubs.hashes()).hashes(into);
    }

    @Override
    public boolean isNull(int row) {
        fetch(row);
        return fetched.isNull(position);
    }

    @Override
    public int length(int row) {
        fetch(row);
        return fetched.length(position);
    }

    @Override
    public void vector(int row, double[] into) {
        fetch(row);
        fetched.vector(position, into);
    }

    private void fetch(int row) {
        if (row != fetchedRow) {
            VectorStubs.Vector vector = fetcher.fetch(stubs, row);
            if (vector.block() != fetchedBlock) {
                fetchedBlock = vector.block();
                fetched = new BlockCells(VECTOR, fetchedBlock);
            }
            position = vector.row();
            fetchedRow = row;
        }
    }

    @Override
    public double number(int row) {
        throw new UnsupportedOperationException("A vector is no number");
    }

    @Override
    public String text(int row) {
        throw new UnsupportedOperationException("A vector is no category");
    }

    @Override
    public void terms(int row, ObjDoubleConsumer<String> consumer) {
        throw new UnsupportedOperationException("A vector is no bag");
    }
}
