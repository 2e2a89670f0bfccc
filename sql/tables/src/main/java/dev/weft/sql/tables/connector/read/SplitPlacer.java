package dev.weft.sql.tables.connector.read;

import io.airlift.slice.XxHash64;
import io.trino.spi.HostAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Keeps a light scan on few nodes. Starting a task costs about as much as reading several megabytes, on the node and
 * again on the gateway, and a query is as slow as the slowest node that it touches.
 */
final class SplitPlacer {
    private static final long SMALL_SCAN_BYTES = 8 << 20;
    private static final int FEW_NODES = 16;

    /** One node in three can read all of a light scan from its own disk. Fetching must at least halve that. */
    private static final int HOLDERS_PER_GATHERER_MIN = 6;

    /** Fetching a split from another node takes a few calls, which cost about as much as reading this many bytes. */
    private static final long FETCHING_WORK = 256 << 10;

    private final Optional<HostAddress> tinyScanHost;
    private final boolean mayGather;
    private final Map<HostAddress, Long> workByNode = new HashMap<>();
    private UnaryOperator<FileSplit> placement = UnaryOperator.identity();
    private int order;

    /**
     * @param tinyScanHost where to run the whole scan if it is tiny, fetching its files
     * @param mayGather whether a few nodes may fetch the files of a scan that is spread thinly over many
     */
    SplitPlacer(Optional<HostAddress> tinyScanHost, boolean mayGather) {
        this.tinyScanHost = tinyScanHost;
        this.mayGather = mayGather;
    }

    /**
     * Decides how to place a scan, from its first splits.
     *
     * @param whole whether it has no others
     */
    void survey(Collection<FileSplit> first, boolean whole) {
        long work = first.stream().mapToLong(FileSplit::work).sum();
        Set<HostAddress> holders =
                first.stream().flatMap(split -> split.holders().stream()).collect(Collectors.toSet());
        long gatherers = Math.ceilDiv(work + FETCHING_WORK * first.size(), FileSplit.WORK_MAX);
        if (whole
                && tinyScanHost.isPresent()
                && first.stream().mapToLong(FileSplit::length).sum() <= SmallScan.BYTES_MAX) {
            placement = split -> split.on(tinyScanHost.get());
        } else if (holders.size() <= FEW_NODES) {
            // Small scans take turns among the copies. Wide ones use the same nodes each time, which keeps those warm.
            order = ThreadLocalRandom.current().nextInt();
            placement = whole && work <= SMALL_SCAN_BYTES ? this::pack : placement;
        } else if (whole && mayGather && gatherers * HOLDERS_PER_GATHERER_MIN <= holders.size()) {
            holders.stream()
                    .sorted(Comparator.comparingLong(this::rank))
                    .limit(gatherers)
                    .forEach(node -> workByNode.put(node, 0L));
            placement = this::gather;
        } else {
            placement = this::pack;
        }
    }

    List<FileSplit> place(List<FileSplit> batch) {
        return batch.stream().map(placement).toList();
    }

    /** Places a split on the least busy of the chosen nodes, wherever its file lies. */
    private FileSplit gather(FileSplit split) {
        HostAddress node = Collections.min(workByNode.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        workByNode.merge(node, split.work() + FETCHING_WORK, Long::sum);
        return split.on(node);
    }

    private long rank(HostAddress node) {
        return XxHash64.hash((long) node.toString().hashCode() << 32 ^ order);
    }

    /** Places a split so that one holder is filled up to a split's worth of work before the next gets any. */
    private FileSplit pack(FileSplit split) {
        Optional<HostAddress> chosen = split.holders().stream()
                .filter(node -> workByNode.getOrDefault(node, 0L) + split.work() <= FileSplit.WORK_MAX)
                .min(Comparator.comparing((HostAddress node) -> !workByNode.containsKey(node))
                        .thenComparingLong(this::rank));
        chosen.ifPresent(node -> workByNode.merge(node, split.work(), Long::sum));
        return chosen.map(split::on).orElse(split);
    }
}
