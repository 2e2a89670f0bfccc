package dev.weft.planner.task;

import dev.weft.planner.layout.Rects;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The memory behind one node's views: views of a value that overlap share a buffer. */
public final class Buffers {
    /**
     * @param pace that of the slowest task that touches the buffer. It is allocated and freed in chunks of that many
     *     rows, so that a micro-batch's memory is used again while it is still in the cache.
     */
    public record Buffer(int value, Rect rect, Pace pace) {}

    private final Map<Integer, List<Buffer>> byValue = new HashMap<>();

    public Buffers(List<Task> tasksOfOneNode) {
        Map<Integer, List<Rect>> rects = new HashMap<>();
        Map<Integer, Pace> paces = new HashMap<>();
        for (Task task : tasksOfOneNode) {
            for (View view : task.views()) {
                Rects.merge(rects.computeIfAbsent(view.value(), _ -> new ArrayList<>()), view.rect());
                paces.merge(view.value(), view.sliced() ? task.pace() : Pace.ONCE, Buffers::slower);
            }
        }
        rects.forEach((value, disjoint) -> byValue.put(
                value,
                disjoint.stream()
                        .map(rect -> new Buffer(value, rect, paces.get(value)))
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

    private static Pace slower(Pace one, Pace other) {
        if (one == Pace.ONCE || other == Pace.ONCE) {
            return Pace.ONCE;
        }
        return one == Pace.GROUP ? one : other;
    }
}
