package dev.weft.planner.task;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One node's part of a matrix, with the tasks that write and read it. Tasks are named by their positions. */
public final class LocalValue {
    private final int id;
    private final List<Task> tasks;
    private final List<Integer> writers = new ArrayList<>();
    private final List<Integer> readers = new ArrayList<>();
    private long bytes;
    private int rows;
    private boolean sliced = true;
    private boolean usedByTheBatch;

    private LocalValue(int id, List<Task> tasks) {
        this.id = id;
        this.tasks = tasks;
    }

    /** The values that a node's tasks touch, by their ids, in the order in which they are first written. */
    public static Map<Integer, LocalValue> allOf(List<Task> tasksOfOneNode) {
        Map<Integer, LocalValue> values = new LinkedHashMap<>();
        for (int position = 0; position < tasksOfOneNode.size(); position++) {
            Task task = tasksOfOneNode.get(position);
            if (task.work() instanceof Work.Await || task.work() instanceof Work.RequestVectors) {
                continue;
            }
            int written = task.write().isPresent() ? task.write().get().value() : -1;
            boolean inPlace = task.work().continues();
            for (View view : task.reads()) {
                inPlace |= view.value() == written;
                if (view.value() != written) {
                    touch(values, task, view, tasksOfOneNode).readers.add(position);
                }
            }
            if (written >= 0) {
                LocalValue value = touch(values, task, task.write().get(), tasksOfOneNode);
                value.writers.add(position);
                value.bytes += inPlace
                        ? 0
                        : (long) (task.turns().share() * task.write().get().bytes());
            }
        }
        return values;
    }

    private static LocalValue touch(Map<Integer, LocalValue> values, Task task, View view, List<Task> tasks) {
        LocalValue value = values.get(view.value());
        if (value == null) {
            value = new LocalValue(view.value(), tasks);
            values.put(value.id, value);
        }
        value.usedByTheBatch |= task.granularity() != Granularity.ONCE || task.work() instanceof Work.Pack;
        value.sliced &= view.sliced();
        value.rows = Math.max(value.rows, view.rect().rows().length());
        return value;
    }

    /**
     * The value's id: its operator's position in the frame, or a larger number for a packed copy or for partial sums.
     */
    public int id() {
        return id;
    }

    public long bytes() {
        return bytes;
    }

    public int rows() {
        return rows;
    }

    /** Whether the value comes and goes a few rows of the batch at a time. */
    public boolean sliced() {
        return sliced;
    }

    public List<Integer> writers() {
        return writers;
    }

    public List<Integer> readers() {
        return readers;
    }

    public Task firstWriter() {
        return tasks.get(writers.getFirst());
    }

    public Task lastWriter() {
        return tasks.get(writers.getLast());
    }

    /** Whether a row waits for this reader while other work goes on, as an activation waits for the backward pass. */
    public boolean waitsFor(Task reader) {
        TaskPosition made = lastWriter().origin();
        // Rows that are received have room for a backlog in any case, which also covers a slightly longer wait.
        int productsPassed = lastWriter().work() instanceof Work.Receive ? 2 : 1;
        return reader.canWait()
                || reader.origin().phase() > made.phase()
                || reader.origin().depth() > made.depth() + productsPassed;
    }

    /** Whether the value is read or added to for each slice of the batch, itself or in a packed copy. */
    public boolean isUsedByTheBatch() {
        return usedByTheBatch;
    }

    /** The last phase in which the value is read after a wait, or -1. */
    public int keptUntil() {
        int phase = -1;
        for (int position : readers) {
            Task reader = tasks.get(position);
            phase = waitsFor(reader) ? Math.max(phase, reader.origin().phase()) : phase;
        }
        return phase;
    }
}
