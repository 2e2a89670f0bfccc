package dev.weft.sql.tables.connector.merge;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.sql.tables.catalog.Relation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** The DELETE, UPDATE and MERGE statements that are running. A {@link RecentMerge} is kept for as long as one of them may not have seen it. */
public final class RunningChanges {
    private static final Endpoint<Void, Oldest> ASK = new Endpoint<>("table.running-changes", Void.class, Oldest.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /**
     * @param revisionInAnalysis the oldest snapshot of a statement that may still become one of them, for any table
     * @param versions for each table's id, the oldest version that a running statement has read
     */
    record Oldest(long revisionInAnalysis, Map<String, Long> versions) {}

    private final ClusterNode node;
    private final Map<Object, Relation.Table> running = new ConcurrentHashMap<>();

    public RunningChanges(ClusterNode node, LongSupplier revisionInAnalysis) {
        this.node = node;
        // In this order, a statement that passes from the one to the other meanwhile is in at least one.
        node.rpc()
                .handle(
                        ASK,
                        _ -> new Oldest(
                                revisionInAnalysis.getAsLong(),
                                running.values().stream()
                                        .collect(Collectors.toMap(
                                                Relation.Table::id,
                                                table -> table.current().number(),
                                                Math::min))));
    }

    /** Notes a statement of this gateway, and returns what to run when it has ended. */
    public Runnable begin(Relation.Table seen) {
        Object statement = new Object();
        running.put(statement, seen);
        return () -> running.remove(statement);
    }

    /** The answers of those gateways that give one, by their ids. */
    Map<String, Oldest> ask(List<Member> gateways) {
        return FanOut.ask(
                gateways,
                Member::id,
                gateway -> node.rpc().call(gateway, ASK, null, TIMEOUT),
                Thread::startVirtualThread);
    }
}
