package dev.weft.trainer.exec.flow;

import dev.weft.tensor.Rect;
import dev.weft.tensor.product.Packed;
import dev.weft.trainer.exec.flow.Dataflow.Access;
import dev.weft.trainer.exec.flow.Dataflow.Operation;
import dev.weft.trainer.exec.memory.Held;
import dev.weft.trainer.exec.memory.Pins;
import dev.weft.trainer.exec.memory.Pool;

/** One execution of a dataflow: its counters, and the memory that is live. */
public final class Pass {
    final long number;
    final long firstIteration;
    final Dataflow flow;
    /** Guarded by the agenda. */
    final int[] waits;
    /** Guarded by the agenda. */
    final Window window;

    final Message[] messages;
    final Slots.Cell[] cells;

    private final Pool pool;
    private final int[] uses;
    private final Pool.Block[] blocks;
    private final Held[] matrices;
    private final Packed[] packings;

    public Pass(long number, long firstIteration, Dataflow flow, Pool pool) {
        this.number = number;
        this.firstIteration = firstIteration;
        this.flow = flow;
        this.pool = pool;
        this.waits = flow.waits();
        this.window = flow.window();
        this.messages = new Message[waits.length];
        this.cells = new Slots.Cell[waits.length];
        this.uses = flow.uses();
        this.blocks = new Pool.Block[uses.length];
        this.matrices = new Held[uses.length];
        this.packings = new Packed[uses.length];
    }

    /** A chunk gets its memory when it is first touched. */
    public synchronized Held held(Access access) {
        Rect whole = flow.chunkRect(access.chunk());
        if (blocks[access.chunk()] == null) {
            hold(access, Held.allocate(pool, whole));
        }
        return matrices[access.chunk()].part(access.rect().within(whole));
    }

    /** Uses a matrix made by an earlier pass as it is, if it is all that the chunk is to contain. */
    public void adopt(Access access, Held earlier, Pins pins) {
        if (flow.chunkRect(access.chunk()).equals(access.rect())) {
            hold(access, earlier.share());
        } else {
            pins.read(earlier).copyTo(pins.write(held(access)));
        }
    }

    public Packed packed(Access access, Pins pins) {
        Pool.Block block;
        Packed packed;
        synchronized (this) {
            block = blocks[access.chunk()];
            packed = packings[access.chunk()];
        }
        pins.add(block, false);
        // It may have been to disk, and come back to another place.
        return new Packed(block.memory(), packed.outer(), packed.inner(), packed.side());
    }

    public synchronized void setPacked(Access access, Pool.Block block, Packed packed) {
        keep(access.chunk(), block);
        packings[access.chunk()] = packed;
    }

    /** Frees each chunk after its last use. */
    synchronized void release(Operation operation) {
        for (Access access : operation.accesses()) {
            if (--uses[access.chunk()] == 0 && blocks[access.chunk()] != null) {
                blocks[access.chunk()].release();
            }
        }
    }

    private synchronized void hold(Access access, Held held) {
        keep(access.chunk(), held.block());
        matrices[access.chunk()] = held;
    }

    private void keep(int chunk, Pool.Block block) {
        blocks[chunk] = block;
        block.maySpill(() -> nextUse(chunk));
    }

    /** Only a hint, so it takes no lock. A block that this pass is done with is held for a later one, or for a save. */
    private long nextUse(int chunk) {
        int left = uses[chunk];
        return left == 0
                ? Long.MAX_VALUE
                : number << Integer.SIZE | flow.nextUses().nextUse(chunk, left);
    }
}
