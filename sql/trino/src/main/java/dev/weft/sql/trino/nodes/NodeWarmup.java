package dev.weft.sql.trino.nodes;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.spi.query.InternalQuery;
import io.airlift.concurrent.BoundedExecutor;
import io.airlift.log.Logger;
import io.trino.node.InternalNode;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs one query of our own on a node that has restarted, before any client's. A process takes seconds over its first
 * task, to load code, and every query in the cluster that gave it one would wait so long.
 */
public final class NodeWarmup {
    /** After this time, a node is used even if its warm-up has not finished. */
    static final Duration TIME_MAX = Duration.ofSeconds(20);

    private static final int AT_ONCE_MAX = 8;
    private static final Logger log = Logger.get(NodeWarmup.class);
    private static final String SQL = """
            SELECT n % 7, count(*), max(n), sum(sin(n)), to_hex(checksum(ROW(n, CAST(n AS varchar), ARRAY[sin(m)])))
            FROM TABLE(sequence(1, 1000)) a(n) JOIN TABLE(sequence(1, 10)) b(m) ON n % 10 = m
            WHERE n % 3 > 0 GROUP BY 1 ORDER BY 1""";
    private static final Map<String, String> PROPERTIES =
            Map.of("retry_policy", "NONE", "query_max_run_time", TIME_MAX.toSeconds() + "s");

    private final Clock clock;
    private final Executor threads;
    private final Consumer<InternalQuery> queries;
    private final Map<Address, Boot> boots = new ConcurrentHashMap<>();
    /**
     * The nodes that are warming up. Each warm-up query runs in the name of a user of its own, by which the scheduler
     * knows where to run it.
     */
    private final Map<String, InternalNode> nodesByUser = new ConcurrentHashMap<>();

    private record Boot(String id, Optional<Deadline> warmingUpUntil) {
        Boot ready() {
            return new Boot(id, Optional.empty());
        }

        boolean isWarmingUp() {
            return warmingUpUntil.filter(deadline -> !deadline.passed()).isPresent();
        }
    }

    public NodeWarmup(Clock clock, Consumer<InternalQuery> queries) {
        this(clock, new BoundedExecutor(Thread::startVirtualThread, AT_ONCE_MAX), queries);
    }

    NodeWarmup(Clock clock, Executor threads, Consumer<InternalQuery> queries) {
        this.clock = clock;
        this.threads = threads;
        this.queries = queries;
    }

    /**
     * Whether a node may get clients' tasks; if it has restarted, this starts its warm-up. A node that is seen for the
     * first time is ready, because mostly all are starting then, and nobody is waiting.
     */
    boolean isReady(Address address, String bootId, InternalNode node) {
        Boot known = boots.computeIfAbsent(address, _ -> new Boot(bootId, Optional.empty()));
        if (known.id().equals(bootId)) {
            return !known.isWarmingUp();
        }
        Boot restarted = new Boot(bootId, Optional.of(Deadline.after(TIME_MAX, clock)));
        boots.put(address, restarted);
        threads.execute(() -> {
            if (restarted.isWarmingUp()) {
                warmUp(node);
            }
            boots.replace(address, restarted, restarted.ready());
        });
        return false;
    }

    Optional<InternalNode> nodeFor(String user) {
        return Optional.ofNullable(nodesByUser.get(user));
    }

    private void warmUp(InternalNode node) {
        String user = "rehearsal-" + UUID.randomUUID();
        nodesByUser.put(user, node);
        try {
            queries.accept(InternalQuery.of(SQL, user).with(PROPERTIES));
        } catch (RuntimeException e) {
            log.info("Node %s did not finish its warm-up: %s", node.getNodeIdentifier(), e.getMessage());
        } finally {
            nodesByUser.remove(user);
        }
    }
}
