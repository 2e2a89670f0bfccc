package dev.weft.sql.tables.connector.merge;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.tables.catalog.RecentMerge;
import dev.weft.sql.tables.catalog.Relation;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Deletes the records of merges that no statement can have missed, which frees the files that were merged. */
final class MergeRecordExpiry {
    /** Most statements end within this time, and so need not hold a table's merges up. */
    static final Duration GRACE = Duration.ofSeconds(20);

    /** How long a gateway that does not answer is waited for. After a minute of silence its statements cannot commit anyway. */
    private static final Duration SILENCE_MAX = Duration.ofSeconds(90);

    private static final int RECORDS_AT_ONCE = 1000;

    private final ClusterNode node;
    private final RunningChanges changes;
    private final Duration grace;
    private final Map<String, Deadline> graces = new HashMap<>();
    private final Map<String, Deadline> silences = new HashMap<>();
    private volatile Set<String> held = Set.of();

    MergeRecordExpiry(ClusterNode node, RunningChanges changes, Duration grace) {
        this.grace = grace;
        this.node = node;
        this.changes = changes;
    }

    /** Whether a long statement keeps the table's records. Further merges would pile up more. */
    boolean isHeld(Relation.Table table) {
        return held.contains(table.id());
    }

    void round() {
        List<Entry> records =
                node.catalog().isLeader() ? node.catalog().latest().scan(RecentMerge.PREFIX) : List.of();
        graces.keySet().retainAll(records.stream().map(Entry::key).collect(Collectors.toSet()));
        List<Entry> old = records.stream()
                .filter(record -> graces.computeIfAbsent(record.key(), _ -> Deadline.after(grace, node.clock()))
                        .passed())
                .toList();
        if (records.isEmpty()) {
            held = Set.of();
            silences.clear();
            return;
        }
        List<Member> gateways =
                node.membership().members().stream().filter(Member::gateway).toList();
        Map<String, RunningChanges.Oldest> answers = changes.ask(gateways);
        silences.keySet().removeAll(answers.keySet());
        List<Deadline> awaited = gateways.stream()
                .filter(gateway -> !answers.containsKey(gateway.id()))
                .map(gateway -> silences.computeIfAbsent(gateway.id(), _ -> Deadline.after(SILENCE_MAX, node.clock())))
                .toList();
        Map<Boolean, List<Entry>> needed =
                old.stream().collect(Collectors.partitioningBy(record -> mayBeMissed(record, answers.values())));
        held = needed.getOrDefault(true, List.of()).stream()
                .map(record -> RecentMerge.tableOf(record.key()))
                .collect(Collectors.toSet());
        List<Entry> spare = needed.getOrDefault(false, List.of()).stream()
                .filter(record ->
                        answers.values().stream().allMatch(oldest -> oldest.revisionInAnalysis() >= record.revision()))
                .toList();
        if (!spare.isEmpty() && awaited.stream().allMatch(Deadline::passed)) {
            node.catalog().update(snapshot -> {
                Transaction.Builder change = Transaction.on(snapshot);
                spare.stream().limit(RECORDS_AT_ONCE).forEach(record -> change.delete(record.key()));
                return change.build();
            });
        }
    }

    private static boolean mayBeMissed(Entry record, Collection<RunningChanges.Oldest> running) {
        String table = RecentMerge.tableOf(record.key());
        return running.stream()
                .anyMatch(oldest -> oldest.versions().getOrDefault(table, Long.MAX_VALUE)
                        <= record.as(RecentMerge.class).version());
    }
}
