package dev.weft.sql.tables.connector.merge;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.connector.merge.MergePolicy.Urge;
import dev.weft.store.FileRef;
import dev.weft.store.FreeRoomRule;
import dev.weft.store.Store;
import io.airlift.log.Logger;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** On the leading gateway, decides when each table's files are looked at: after it has changed, again once it is at rest, and hourly while it has deleted rows. */
public final class BackgroundMerges implements AutoCloseable {
    private static final Logger LOG = Logger.get(BackgroundMerges.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration PAUSE_MAX = Duration.ofMinutes(5);
    private static final Duration REST_MIN = Duration.ofSeconds(20);
    private static final int TABLES_AT_ONCE = 2;

    /** A look that finds nothing to do is followed by a pause that is this many times as long. */
    private static final int IDLE_FACTOR = 50;

    /** Earlier versions keep the files that were merged, so merging takes room, and leaves a byte free for every twenty that are stored. */
    private static final FreeRoomRule RESERVE = new FreeRoomRule(1.0 / 21);

    private final ClusterNode node;
    private final Supplier<Boolean> roomy;
    private final TableMerger merger;
    private final MergeRecordExpiry expiry;
    private final Map<String, Watch> watches = new HashMap<>();
    private final ExecutorService threads = Executors.newFixedThreadPool(
            TABLES_AT_ONCE,
            Thread.ofPlatform().daemon().name("merge-rounds-", 0).factory());
    private final BackgroundLoop loop;

    public BackgroundMerges(ClusterNode node, Store store, TableMerger merger, RunningChanges changes) {
        this.node = node;
        this.roomy = Suppliers.memoizeWithExpiration(
                () -> RESERVE.timesFree(store.status().nodes()).orElse(0) >= 1, Duration.ofSeconds(3));
        this.merger = merger;
        this.expiry = new MergeRecordExpiry(node, changes, MergeRecordExpiry.GRACE);
        this.loop = BackgroundLoop.start(
                "merge-check", () -> Tables.pauseBetweenVisits(node.catalog().latest()), this::check);
    }

    private void check() {
        Map<SchemaTableName, Table> tables =
                node.catalog().isLeader() ? Tables.all(node.catalog().latest()) : Map.of();
        watches.keySet().retainAll(tables.values().stream().map(Table::id).collect(Collectors.toSet()));
        tables.forEach((name, table) -> watches.computeIfAbsent(table.id(), _ -> new Watch(table.current()))
                .check(name, table));
        try {
            expiry.round();
        } catch (ClusterException e) {
            LOG.debug("The records of merges stay for now: %s", e.getMessage());
        }
    }

    @Override
    public void close() {
        loop.close();
        threads.shutdownNow();
    }

    /** @param hour changes only while the table has deleted rows, which grow old */
    private record Look(long version, Urge urge, long hour) {}

    /** What is remembered of one table. Losing it costs one more look. */
    private final class Watch {
        private long version;
        private Instant committedAt;
        private Deadline rest = Deadline.after(REST_MIN, node.clock());
        private Duration backoff = PAUSE;
        private volatile Look settled = new Look(0, Urge.GROWING, 0);
        private volatile Deadline next = Deadline.after(Duration.ZERO, node.clock());
        private volatile boolean busy;

        Watch(TableVersion current) {
            version = current.number();
            committedAt = current.committedAt();
        }

        void check(SchemaTableName name, Table table) {
            TableVersion current = table.current();
            if (current.number() > version) {
                // A table that gets a commit every minute is not at rest in between.
                Duration gap =
                        Duration.between(committedAt, current.committedAt()).dividedBy(current.number() - version);
                rest = Deadline.after(
                        Duration.ofSeconds(Math.clamp(4 * gap.toSeconds(), REST_MIN.toSeconds(), 86_400)),
                        node.clock());
                version = current.number();
                committedAt = current.committedAt();
            }
            long hour = current.roots().stream().anyMatch(Subtree::isDeletions)
                    ? Duration.ofNanos(node.clock().nanos()).toHours()
                    : 0;
            var look = new Look(current.number(), rest.passed() ? Urge.AT_REST : Urge.GROWING, hour);
            // What one statement wrote is spread over the nodes as it should be.
            boolean loadedAtOnce = current.number() == table.definedAt();
            if (!busy && !loadedAtOnce && !look.equals(settled) && next.passed() && !expiry.isHeld(table)) {
                busy = true;
                threads.execute(() -> {
                    try {
                        next = Deadline.after(look(name, table, look), node.clock());
                    } finally {
                        busy = false;
                    }
                });
            }
        }

        /** Runs a round for each slice of the table and one to fold deletions, and returns how long to wait before the next look. */
        private Duration look(SchemaTableName name, Table table, Look look) {
            long start = node.clock().nanos();
            try {
                List<MergePlanner.Slice> slices = merger.slices(table);
                Set<FileRef> worn = merger.dueForFolding(table);
                if (!(slices.isEmpty() && worn.isEmpty()) && !roomy.get()) {
                    return PAUSE;
                }
                List<TableMerger.Round> rounds = new ArrayList<>();
                slices.forEach(slice -> rounds.add(merger.round(name, table, look.urge(), slice::has)));
                if (!worn.isEmpty()) {
                    rounds.add(merger.fold(name, table, worn));
                }
                rounds.stream()
                        .flatMap(round -> round.failure().stream())
                        .findFirst()
                        .ifPresent(failure -> warn(name, failure));
                if (rounds.stream().allMatch(round -> round.planned() == 0)) {
                    settled = look;
                    return Duration.ofNanos(Math.min(
                            IDLE_FACTOR * (node.clock().nanos() - start),
                            PAUSE.toNanos() * table.current().files() / 2000));
                }
                if (rounds.stream().anyMatch(round -> !round.read().isEmpty())) {
                    backoff = PAUSE;
                    return Duration.ZERO;
                }
                if (rounds.stream().anyMatch(TableMerger.Round::failedAnew)) {
                    return PAUSE;
                }
            } catch (RuntimeException e) {
                warn(name, e);
            }
            Duration pause = backoff;
            backoff = Comparators.min(backoff.multipliedBy(2), PAUSE_MAX);
            return pause;
        }
    }

    private static void warn(SchemaTableName name, RuntimeException failure) {
        LOG.info("Some files of %s are not merged yet: %s", name, failure);
    }
}
