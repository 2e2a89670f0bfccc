package dev.weft.sql.tables.connector.read;

import io.airlift.slice.XxHash64;
import io.trino.spi.HostAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps a light scan on few nodes. Starting a task costs about as much as reading several megabytes, on the node and
 * again on the gateway, and a query is as slow as the slowest node that it touches.
 */
final class SplitPlacer {
    private static final long SMALL_SCAN_BYTES = 8 << 20;
    private static final int FEW_NODES = 16;

    private final Optional<HostAddress> tinyScanHost;
    private final Map<HostAddress, Long> workByNode = new HashMap<>();
    private boolean started;
    private boolean packs;
    private int order;

    /** @param tinyScanHost where to run the whole scan if it is tiny, fetching its files */
    SplitPlacer(Optional<HostAddress> tinyScanHost) {
        this.tinyScanHost = tinyScanHost;
    }

    List<FileSplit> place(List<FileSplit> batch, boolean last) {
        if (!started) {
            started = true;
            if (last
                    && tinyScanHost.isPresent()
                    && batch.stream().mapToLong(FileSplit::length).sum() <= SmallScan.BYTES_MAX) {
                return batch.stream().map(split -> split.on(tinyScanHost.get())).toList();
            }
            boolean small = last && batch.stream().mapToLong(FileSplit::work).sum() <= SMALL_SCAN_BYTES;
            boolean wide = batch.stream()
                            .flatMap(split -> split.holders().stream())
                            .distinct()
                            .count()
                    > FEW_NODES;
            packs = small || wide;
            // Small scans take turns among the copies. Wide ones use the same nodes each time, which keeps those warm.
            order = wide ? 0 : ThreadLocalRandom.current().nextInt();
        }
        return packs ? batch.stream().map(this::pack).toList() : batch;
    }

    /** Places a split so that one holder is filled up to a split's worth of work before the next gets any. */
    private FileSplit pack(FileSplit split) {
        Optional<HostAddress> chosen = split.holders().stream()
                .filter(node -> workByNode.getOrDefault(node, 0L) + split.work() <= FileSplit.WORK_MAX)
                .min(Comparator.comparing((HostAddress node) -> !workByNode.containsKey(node))
                        .thenComparingLong(
                                node -> XxHash64.hash((long) node.toString().hashCode() << 32 ^ order)));
        chosen.ifPresent(node -> workByNode.merge(node, split.work(), Long::sum));
        return chosen.map(split::on).orElse(split);
    }
}
