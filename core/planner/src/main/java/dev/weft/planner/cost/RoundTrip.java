package dev.weft.planner.cost;

import dev.weft.language.Cancellation;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.View;
import dev.weft.tensor.Rect;
import java.util.HashMap;
import java.util.Map;

/** Computes how long the first micro-batch takes to pass forward and back through a schedule, if the nodes have nothing else to do. */
final class RoundTrip {
    private record Written(Rect rect, double at, Written before) {}

    private final Map<Long, Written> written = new HashMap<>();
    private final Map<Integer, Double> arrivals = new HashMap<>();
    private final double[] freeAt;
    private double end;

    RoundTrip(int nodes) {
        freeAt = new double[nodes];
    }

    double seconds() {
        return end;
    }

    void compute(Task task, double seconds, int strips, int cores) {
        double ready = readyAt(task);
        if (!task.turns().include(0)) {
            return;
        }
        if (ready == 0 && task.granularity() == Granularity.ONCE) {
            // Weights are packed while the first micro-batch is still on its way.
            return;
        }
        double start = Math.max(ready, freeAt[task.node()]);
        freeAt[task.node()] = start + seconds / cores;
        finish(task, start + seconds / strips);
    }

    void send(Task task, int transfer, double seconds) {
        if (task.turns().include(0)) {
            arrivals.put(transfer, readyAt(task) + seconds);
        }
    }

    /** @param queueing how long after the view's last write a message can be in it, at the earliest */
    void receive(Task task, int transfer, double queueing) {
        if (task.turns().include(0)) {
            finish(task, Math.max(arrivals.get(transfer), queueing > 0 ? readyAt(task) + queueing : 0));
        }
    }

    private double readyAt(Task task) {
        double ready = task.write().isPresent() ? writtenAt(task, task.write().get()) : 0;
        for (int index = 0; index < task.reads().size(); index++) {
            Cancellation.pass();
            ready = Math.max(ready, writtenAt(task, task.reads().get(index)));
        }
        return ready;
    }

    private double writtenAt(Task task, View view) {
        double at = 0;
        for (Written earlier = written.get(key(task, view)); earlier != null; earlier = earlier.before()) {
            if (earlier.at() > at && earlier.rect().overlaps(view.rect())) {
                at = earlier.at();
            }
        }
        return at;
    }

    private void finish(Task task, double at) {
        end = Math.max(end, at);
        if (task.write().isPresent()) {
            View view = task.write().get();
            long key = key(task, view);
            written.put(key, new Written(view.rect(), at, written.get(key)));
        }
    }

    private long key(Task task, View view) {
        return (long) view.value() * freeAt.length + task.node();
    }
}
