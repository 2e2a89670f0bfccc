package dev.weft.trainer.exec;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Packed;
import dev.weft.tensor.Rect;
import dev.weft.trainer.exec.Dataflow.Access;
import dev.weft.trainer.exec.Dataflow.Operation;

/** One execution of a dataflow: its counters, and the memory that is live. */
final class Pass {
    final long number;
    final long firstIteration;
    final Dataflow flow;
    /** Guarded by the agenda. */
    final int[] waits;

    final Message[] messages;
    final Slots.Cell[] cells;

    private final Pool pool;
    private final int[] uses;
    private final Pool.Block[] blocks;
    private final Matrix[] matrices;
    private final Packed[] packings;

    Pass(long number, long firstIteration, Dataflow flow, Pool pool) {
        this.number = number;
        this.firstIteration = firstIteration;
        this.flow = flow;
        this.pool = pool;
        this.waits = flow.waits();
        this.messages = new Message[waits.length];
        this.cells = new Slots.Cell[waits.length];
        this.uses = flow.uses();
        this.blocks = new Pool.Block[uses.length];
        this.matrices = new Matrix[uses.length];
        this.packings = new Packed[uses.length];
    }

    /** A chunk gets its memory when it is first touched. */
    synchronized Matrix matrix(Access access) {
        Rect whole = flow.chunkRect(access.chunk());
        if (blocks[access.chunk()] == null) {
            hold(access, Held.allocate(pool, whole));
        }
        return matrices[access.chunk()].window(access.rect().within(whole));
    }

    /** A hold that outlives the pass. */
    synchronized Held share(Access access) {
        return new Held(blocks[access.chunk()].retain(), matrix(access));
    }

    /** Uses a matrix made by an earlier pass as it is, if it is all that the chunk is to contain. */
    void adopt(Access access, Held earlier) {
        if (flow.chunkRect(access.chunk()).equals(access.rect())) {
            hold(access, new Held(earlier.block().retain(), earlier.matrix()));
        } else {
            earlier.matrix().copyTo(matrix(access));
        }
    }

    synchronized Packed packed(Access access) {
        return packings[access.chunk()];
    }

    synchronized void setPacked(Access access, Pool.Block block, Packed packed) {
        blocks[access.chunk()] = block;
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
        blocks[access.chunk()] = held.block();
        matrices[access.chunk()] = held.matrix();
    }
}
