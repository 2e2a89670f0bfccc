package dev.weft.planner.cost;

import dev.weft.planner.schedule.Task;
import dev.weft.planner.schedule.View;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Follows a single micro-batch through a schedule on otherwise idle nodes. */
final class RoundTrip {
    private record Written(Rect rect, double at) {}

    private final Map<Long, List<Written>> written = new HashMap<>();
    private final Map<Integer, Double> arrivals = new HashMap<>();
    private final double[] freeAt;
    private double end;

    RoundTrip(int nodes) {
        freeAt = new double[nodes];
    }

    double seconds() {
        return end;
    }

    void compute(Task task, double seconds, int cores) {
        double ready = readyAt(task);
        if (ready == 0 && task.views().stream().noneMatch(View::sliced)) {
            // Weights are packed while the first micro-batch is still on its way.
            return;
        }
        double start = Math.max(ready, freeAt[task.node()]);
        freeAt[task.node()] = start + seconds / cores;
        finish(task, start + seconds);
    }

    void send(Task task, int transfer, double seconds) {
        arrivals.put(transfer, readyAt(task) + seconds);
    }

    void receive(Task task, int transfer) {
        finish(task, arrivals.get(transfer));
    }

    private double readyAt(Task task) {
        double ready = 0;
        for (View view : task.views()) {
            for (Written earlier : written.getOrDefault(key(task, view), List.of())) {
                if (earlier.at() > ready && earlier.rect().overlaps(view.rect())) {
                    ready = earlier.at();
                }
            }
        }
        return ready;
    }

    private void finish(Task task, double at) {
        end = Math.max(end, at);
        task.write()
                .ifPresent(view -> written.computeIfAbsent(key(task, view), _ -> new ArrayList<>())
                        .add(new Written(view.rect(), at)));
    }

    private long key(Task task, View view) {
        return (long) view.value() * freeAt.length + task.node();
    }
}
