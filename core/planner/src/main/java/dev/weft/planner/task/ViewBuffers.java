package dev.weft.planner.task;

import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Rects;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The memory behind one node's views: views of a value that overlap share a buffer. */
public final class ViewBuffers {
    /**
     * @param granularity that of the slowest task that touches the buffer. It is allocated and freed in chunks of that many
     *     rows, so that a micro-batch's memory is used again while it is still in the cache.
     */
    public record Buffer(int value, Rect rect, Granularity granularity) {}

    private final Map<Integer, List<Buffer>> byValue = new HashMap<>();

    public ViewBuffers(List<Task> tasksOfOneNode) {
        Map<Integer, List<Rect>> rects = new HashMap<>();
        Map<Integer, Granularity> granularities = new HashMap<>();
        for (Task task : tasksOfOneNode) {
            for (View view : task.views()) {
                Rects.merge(rects.computeIfAbsent(view.value(), _ -> new ArrayList<>()), view.rect());
                granularities.merge(
                        view.value(), view.sliced() ? task.granularity() : Granularity.ONCE, ViewBuffers::slower);
            }
        }
        rects.forEach((value, disjoint) -> byValue.put(
                value,
                disjoint.stream()
                        .map(rect -> new Buffer(value, rect, granularities.get(value)))
                        .toList()));
    }

    public Buffer of(View view) {
        for (Buffer buffer : byValue.get(view.value())) {
            if (buffer.rect().contains(view.rect())) {
                return buffer;
            }
        }
        throw new IllegalArgumentException("no buffer holds " + view);
    }

    /** The most that one of a node's tasks needs in memory at once, which no spilling can lessen. It leaves out slices of the batch. */
    public static long bytesOfLargestTask(List<Task> tasksOfOneNode) {
        return bytesOfLargestTask(
                tasksOfOneNode,
                buffer ->
                        buffer.granularity() == Granularity.ONCE ? buffer.rect().bytes() : 0);
    }

    /** The same, with one chunk of each buffer that holds slices of the batch. */
    public static long bytesOfLargestTask(List<Task> tasksOfOneNode, Layout layout) {
        return bytesOfLargestTask(tasksOfOneNode, buffer -> {
            long rows =
                    Math.min(buffer.rect().rows().length(), buffer.granularity().rows(layout));
            return rows * buffer.rect().cols().length() * Float.BYTES;
        });
    }

    private static long bytesOfLargestTask(List<Task> tasksOfOneNode, ToLongFunction<Buffer> bytes) {
        ViewBuffers buffers = new ViewBuffers(tasksOfOneNode);
        return tasksOfOneNode.stream()
                .filter(task -> !(task.work() instanceof Work.Await || task.work() instanceof Work.RequestVectors))
                .mapToLong(task -> task.views().stream()
                        .map(buffers::of)
                        .distinct()
                        .mapToLong(bytes)
                        .sum())
                .max()
                .orElse(0);
    }

    private static Granularity slower(Granularity one, Granularity other) {
        if (one == Granularity.ONCE || other == Granularity.ONCE) {
            return Granularity.ONCE;
        }
        return one == Granularity.GROUP ? one : other;
    }
}
