package dev.weft.bench.night;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Quantities that are read again and again at even intervals, and how much each has grown. */
final class Gauges {
    private final Map<String, List<Long>> readings = new LinkedHashMap<>();

    void add(String name, long value) {
        readings.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
    }

    Map<String, List<Long>> readings() {
        return readings;
    }

    /** The median of the second quarter of the readings. In the first, code is still being compiled and caches fill. */
    long early(String name) {
        return medianOfQuarter(name, 1);
    }

    /** The median of the last quarter of the readings, which lies half the run after {@link #early}. */
    long late(String name) {
        return medianOfQuarter(name, 3);
    }

    long growth(String name) {
        return late(name) - early(name);
    }

    /** How far the highest reading of the second half is above that of the first, if at all. */
    long riseOfPeak(String name) {
        List<Long> all = readings.get(name);
        return Collections.max(all) - Collections.max(all.subList(0, Math.ceilDiv(all.size(), 2)));
    }

    private long medianOfQuarter(String name, int quarter) {
        List<Long> all = readings.get(name);
        List<Long> sorted = all.subList(quarter * all.size() / 4, Math.ceilDiv((quarter + 1) * all.size(), 4)).stream()
                .sorted()
                .toList();
        return sorted.get(sorted.size() / 2);
    }
}
