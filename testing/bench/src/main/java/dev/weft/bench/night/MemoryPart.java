package dev.weft.bench.night;

import dev.weft.harness.Metrics;
import java.util.Locale;

/** The parts of a node's memory of which its JVM gives an account. */
enum MemoryPart {
    /** With its garbage, and the room that it has taken and not given back. */
    HEAP("jvm_memory_committed_bytes", "\"heap\""),
    /** What the last collection of old objects left. */
    LIVE_HEAP("jvm_memory_pool_collection_used_bytes", "Tenured|Old Gen"),
    CODE_AND_CLASSES("jvm_memory_committed_bytes", "\"nonheap\""),
    /** Native memory that waits for the collector once it is unused. */
    DIRECT_BUFFERS("jvm_buffer_pool_used_bytes", "\"direct\"");

    private final String metric;
    private final String labels;

    MemoryPart(String metric, String labels) {
        this.metric = metric;
        this.labels = labels;
    }

    String gauge() {
        return name().toLowerCase(Locale.ROOT) + "_kilobytes";
    }

    long kilobytesIn(Metrics metrics) {
        return metrics.values(metric, labels).getFirst().longValue() / 1000;
    }
}
