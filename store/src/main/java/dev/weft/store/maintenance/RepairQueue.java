package dev.weft.store.maintenance;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import dev.weft.store.FileRef;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The order in which a node fetches files. The groups with the fewest sources take turns first. A group whose last file
 * failed goes behind all others, so what cannot be had starves nothing. Files that are known to be lost come last.
 */
final class RepairQueue {
    private record Line(int group, Deque<FileRef> files, boolean lost, long failedAt, int sources, long turn) {}

    private final Queue<Line> lines = new PriorityQueue<>(comparing(Line::lost)
            .thenComparingLong(Line::failedAt)
            .thenComparingInt(Line::sources)
            .thenComparingLong(Line::turn));

    /** The turn of each group's last try, if that failed. It outlasts a refill, which may come after every try. */
    private final Map<Integer, Long> failures = new ConcurrentHashMap<>();

    private long turns;

    void refill(List<FileRef> files, Predicate<FileRef> isLost, RepairPace.Share share) {
        lines.clear();
        files.stream()
                .collect(partitioningBy(
                        isLost, groupingBy(FileRef::group, LinkedHashMap::new, toCollection(ArrayDeque::new))))
                .forEach((lost, groups) ->
                        groups.forEach((group, line) -> enqueue(group, line, lost, share.sourcesOf(group))));
        failures.keySet().retainAll(lines.stream().map(Line::group).collect(toSet()));
    }

    /** Whether the group's last try failed. Any thread may ask. */
    boolean hasFailedIn(int group) {
        return failures.containsKey(group);
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    FileRef next() {
        return lines.element().files().getFirst();
    }

    /** Goes on from the {@link #next} file, which has been tried. */
    void advance(boolean succeeded) {
        Line line = lines.remove();
        line.files().removeFirst();
        if (succeeded) {
            failures.remove(line.group());
        } else if (!line.lost()) {
            failures.put(line.group(), ++turns);
        }
        if (!line.files().isEmpty()) {
            enqueue(line.group(), line.files(), line.lost(), line.sources());
        }
    }

    private void enqueue(int group, Deque<FileRef> files, boolean lost, int sources) {
        lines.add(new Line(group, files, lost, failures.getOrDefault(group, 0L), sources, ++turns));
    }
}
