package dev.weft.bench.night;

import com.google.common.collect.Maps;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Metrics;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The parts of a node's memory of which its metrics give an account. */
enum MemoryPart {
    /** With its garbage, and the room that it has taken and not given back. */
    HEAP("jvm_memory_committed_bytes", "\"heap\""),
    /** What the last collection of old objects left. */
    LIVE_HEAP("jvm_memory_pool_collection_used_bytes", "Tenured|Old Gen"),
    CODE_AND_CLASSES("jvm_memory_committed_bytes", "\"nonheap\""),
    /** Native memory that waits for the collector once it is unused. */
    DIRECT_BUFFERS("jvm_buffer_pool_used_bytes", "\"direct\""),
    JOB_BLOCKS("weft_model_memory_bytes", "\"blocks\""),
    JOB_EXAMPLES("weft_model_memory_bytes", "\"examples\""),
    SCRATCH("weft_model_memory_bytes", "\"scratch\""),
    CACHED_WEIGHTS("weft_model_memory_bytes", "\"weights\"");

    private final String metric;
    private final String labels;

    MemoryPart(String metric, String labels) {
        this.metric = metric;
        this.labels = labels;
    }

    /** The kilobytes of each part, from one scrape. A node that does not answer in time reads as 0. */
    static Map<MemoryPart, Long> of(LocalNode node, Duration patience) {
        Metrics metrics = scrape(node, patience);
        return Maps.toMap(
                List.of(values()),
                part -> metrics.values(part.metric, part.labels).stream()
                                .mapToLong(Double::longValue)
                                .sum()
                        / 1000);
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    String gauge() {
        return label() + "_kilobytes";
    }

    private static Metrics scrape(LocalNode node, Duration patience) {
        try {
            return Metrics.of(node, patience);
        } catch (UncheckedIOException _) {
            return new Metrics(List.of());
        }
    }
}
