package dev.weft.sql.tables.catalog.manifest;

import io.airlift.slice.Slices;
import io.airlift.stats.cardinality.HyperLogLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Mergeable estimates of the number of distinct values in each field, to within about 3%. */
public record DistinctCounts(Map<String, byte[]> sketches) {
    public static final DistinctCounts NONE = new DistinctCounts(Map.of());

    public static HyperLogLog newSketch() {
        return HyperLogLog.newInstance(1024);
    }

    public static DistinctCounts of(Map<String, HyperLogLog> sketches) {
        Map<String, byte[]> serialized = new HashMap<>();
        sketches.forEach(
                (field, sketch) -> serialized.put(field, sketch.serialize().getBytes()));
        return new DistinctCounts(serialized);
    }

    public static DistinctCounts union(List<DistinctCounts> parts) {
        Map<String, HyperLogLog> merged = new HashMap<>();
        for (DistinctCounts part : parts) {
            part.sketches.forEach((field, bytes) ->
                    merged.computeIfAbsent(field, _ -> newSketch()).mergeWith(parse(bytes)));
        }
        return of(merged);
    }

    OptionalLong count(String field) {
        byte[] sketch = sketches.get(field);
        return sketch == null
                ? OptionalLong.empty()
                : OptionalLong.of(parse(sketch).cardinality());
    }

    private static HyperLogLog parse(byte[] bytes) {
        return HyperLogLog.newInstance(Slices.wrappedBuffer(bytes));
    }
}
