package dev.weft.planner.task;

/**
 * The operator that a task serves, and where that stands in its iteration.
 *
 * @param iteration counted from the frame's first
 * @param place among the iteration's operators that have a row for each example, which no rewrite across iterations
 *     changes; or -1
 * @param phase how many times the whole batch must have passed before it. Within a phase no row waits for a later row
 * @param depth the most products that an example has passed through on its way here
 * @param repeated whether the task computes again what was dropped to save memory
 */
public record TaskPosition(int iteration, int operator, int place, int phase, int depth, boolean repeated) {
    public TaskPosition repeating() {
        return new TaskPosition(iteration, operator, place, phase, depth, true);
    }
}
