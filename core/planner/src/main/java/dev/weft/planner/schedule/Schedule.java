package dev.weft.planner.schedule;

import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Grain;
import dev.weft.planner.task.Task;
import java.util.List;

/** The tasks of a frame, in an order in which one thread could run them all. */
public record Schedule(Frame frame, List<Task> tasks) {
    /** The most products that an example passes through, on whichever nodes. */
    public int depth() {
        return new TaskPositions(frame, Grain.FINEST).depthMax();
    }
}
