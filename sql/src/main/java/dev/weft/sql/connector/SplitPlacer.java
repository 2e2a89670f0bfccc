package dev.weft.sql.connector;

import io.trino.spi.HostAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps a light scan on few nodes. Starting a task costs about as much as reading several megabytes, on the node and
 * again on the gateway, and a query is as slow as the slowest node that it touches.
 */
final class SplitPlacer {
    private static final long SMALL_SCAN_BYTES = 8 << 20;
    private static final long LOOKUP_BYTES = 2 << 20;
    private static final int FEW_NODES = 16;

    private final Optional<HostAddress> lookupHost;
    private final Map<HostAddress, Long> workByNode = new HashMap<>();
    private boolean started;
    private boolean packs;

    /** @param lookupHost where to run the whole scan if it is tiny, fetching its files */
    SplitPlacer(Optional<HostAddress> lookupHost) {
        this.lookupHost = lookupHost;
    }

    List<FileSplit> place(List<FileSplit> batch, boolean last) {
        if (!started) {
            started = true;
            if (last
                    && lookupHost.isPresent()
                    && batch.stream().mapToLong(FileSplit::length).sum() <= LOOKUP_BYTES) {
                return batch.stream().map(split -> split.on(lookupHost.get())).toList();
            }
            boolean small = last && batch.stream().mapToLong(FileSplit::work).sum() <= SMALL_SCAN_BYTES;
            boolean wide = batch.stream()
                            .flatMap(split -> split.holders().stream())
                            .distinct()
                            .count()
                    > FEW_NODES;
            packs = small || wide;
        }
        return packs ? batch.stream().map(this::pack).toList() : batch;
    }

    /** Fills one holder up to a split's worth before starting on the next. Always in one order, so that they stay warm. */
    private FileSplit pack(FileSplit split) {
        Optional<HostAddress> chosen = split.holders().stream()
                .filter(node -> workByNode.getOrDefault(node, 0L) + split.work() <= FileSplit.WORK_MAX)
                .min(Comparator.comparing((HostAddress node) -> !workByNode.containsKey(node))
                        .thenComparing(HostAddress::toString));
        chosen.ifPresent(node -> workByNode.merge(node, split.work(), Long::sum));
        return chosen.map(split::on).orElse(split);
    }
}
