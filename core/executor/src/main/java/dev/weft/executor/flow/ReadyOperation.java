package dev.weft.executor.flow;

import dev.weft.executor.CriticalPath;
import dev.weft.executor.flow.Dataflow.Operation;
import dev.weft.planner.task.Work;

/** An operation in one execution of a frame. Of two, the lesser is the more urgent. */
public record ReadyOperation(FrameExecution pass, Operation operation) implements Comparable<ReadyOperation> {
    public long iteration() {
        return pass.firstIteration + operation.task().iteration();
    }

    public Work work() {
        return operation.task().work();
    }

    /** The number of the operation's frame, counting the run's frames from 0. */
    public long frame() {
        return pass.number;
    }

    /** The message that a receive has been waiting for. */
    public BlockMessage message() {
        return pass.messages[operation.index()];
    }

    /** What led up to the operation. */
    public CriticalPath path() {
        return pass.paths[operation.index()];
    }

    public void setPath(CriticalPath path) {
        pass.paths[operation.index()] = path;
    }

    /** The tile that an import takes, or an export fills. */
    public SlotTiles.Cell cell() {
        return pass.cells[operation.index()];
    }

    private long due() {
        return pass.aside == null ? iteration() : pass.aside.due;
    }

    boolean entersBatch() {
        return pass.aside == null && operation.entersBatch();
    }

    @Override
    public int compareTo(ReadyOperation other) {
        int order = Integer.compare(operation.precedence(), other.operation.precedence());
        if (order == 0) {
            order = Long.compare(due(), other.due());
        }
        if (order == 0) {
            order = Long.compare(pass.number, other.pass.number);
        }
        return order != 0 ? order : Long.compare(operation.rank(), other.operation.rank());
    }
}
