package dev.weft.trainer.exec.memory;

import dev.weft.tensor.Matrix;
import java.util.ArrayList;
import java.util.List;

/** The blocks that one thread is working on, which stay in memory and in place until it closes this. */
public final class Pins implements AutoCloseable {
    private final List<Pool.Block> blocks = new ArrayList<>();

    /** Pins one block for reading, as soon as there is room for it. */
    public static Pins of(Pool.Block block, Pool pool) {
        return pool.patiently(() -> {
            Pins pins = new Pins();
            try {
                pins.add(block, false);
                return pins;
            } catch (RuntimeException e) {
                pins.close();
                throw e;
            }
        });
    }

    public Matrix read(Held held) {
        add(held.block(), false);
        return held.matrix();
    }

    public Matrix write(Held held) {
        add(held.block(), true);
        return held.matrix();
    }

    public void add(Pool.Block block, boolean toWrite) {
        blocks.add(block);
        block.pin(toWrite);
    }

    @Override
    public void close() {
        blocks.forEach(Pool.Block::unpin);
        blocks.clear();
    }
}
