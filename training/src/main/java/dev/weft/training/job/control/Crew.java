package dev.weft.training.job.control;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/** An attempt's nodes, and what the driver has heard of each. It gives the cluster's judge its evidence, and decides nothing. */
final class Crew {
    /** Agents report at least every two seconds. */
    static final long REPORT_GAP_MILLIS_MAX = 3_000;

    private static final long SILENCE_MILLIS = 10_000;

    private static final class Node {
        final NodeProcessId worker;
        /** The last version that was made without it. */
        final long joinedAfter;

        long finished;
        long heardAt;
        long upAt;
        long uncallableAt = Long.MIN_VALUE;
        double flops;
        /** Whether it went down for missed calls while it kept reporting. Such a node is not merely pausing. */
        boolean cutOff;

        Node(NodeProcessId worker, long joinedAfter, long now) {
            this.worker = worker;
            this.joinedAfter = joinedAfter;
            this.finished = joinedAfter;
            this.heardAt = now;
            this.upAt = now;
        }

        boolean missesCalls(long now) {
            return uncallableAt > now - SILENCE_MILLIS;
        }

        boolean seemsCutOff(long now) {
            return missesCalls(now) && now - heardAt <= REPORT_GAP_MILLIS_MAX;
        }
    }

    private final SequencedMap<String, Node> nodes = new LinkedHashMap<>();
    private final Set<String> down = new TreeSet<>();
    private long workedAt = Long.MIN_VALUE;

    void add(List<NodeProcessId> workers, long afterVersion, long now) {
        workers.forEach(worker -> nodes.put(worker.id(), new Node(worker, afterVersion, now)));
    }

    void heard(String id, long now) {
        node(id).heardAt = now;
    }

    void heardAll(long now) {
        nodes.values().forEach(node -> node.heardAt = now);
    }

    /** Takes a node's word on how far it is, and returns whether it has finished another iteration. */
    boolean advance(String id, long finished, double flops, long now) {
        Node node = node(id);
        workedAt = flops > node.flops ? now : workedAt;
        node.flops = Math.max(node.flops, flops);
        boolean further = finished > node.finished;
        node.finished = Math.max(node.finished, finished);
        return further;
    }

    /** A node that stands still answers no call either, but the judge misses its heartbeats too. */
    Optional<DriverCommand> missCall(String id, long now) {
        node(id).uncallableAt = now;
        return node(id).seemsCutOff(now) ? Optional.of(new DriverCommand.Doubt(id)) : Optional.empty();
    }

    void watch(Set<NodeProcessId> alive, long now) {
        for (Node node : nodes.values()) {
            if (!alive.contains(node.worker)) {
                node.cutOff = down.add(node.worker.id()) ? node.seemsCutOff(now) : node.cutOff;
                continue;
            }
            node.upAt = now;
            if (down.remove(node.worker.id())) {
                // The judge knows of that silence already.
                node.heardAt = now;
            }
        }
    }

    /** The nodes whose heartbeats go on while their agents say nothing. */
    List<String> silent(LongUnaryOperator grace, long now) {
        return nodes.values().stream()
                .filter(node -> now - node.heardAt > SILENCE_MILLIS + grace.applyAsLong(node.heardAt) / 2)
                .map(node -> node.worker.id())
                .filter(id -> !down.contains(id))
                .toList();
    }

    /** @param grace for how long to wait for a node, given when it was last up */
    Optional<NodeProcessId> firstDownFor(LongUnaryOperator grace, long now) {
        return first(node ->
                down.contains(node.worker.id()) && (node.cutOff || now - node.upAt >= grace.applyAsLong(node.upAt)));
    }

    Optional<NodeProcessId> firstUncallable(long now) {
        return first(node -> node.missesCalls(now));
    }

    Optional<NodeProcessId> firstBefore(long iteration) {
        return first(node -> node.finished < iteration);
    }

    /** The ids of the nodes that were down when last {@linkplain #watch watched}. */
    Set<String> down() {
        return down;
    }

    /** The last iteration that all have finished. */
    long finished() {
        return nodes.values().stream().mapToLong(node -> node.finished).min().orElseThrow();
    }

    /** When a node last said that it had done more arithmetic. */
    long workedAt() {
        return workedAt;
    }

    /** The nodes that have a share in a version. */
    List<NodeProcessId> makersOf(long version) {
        return nodes.values().stream()
                .filter(node -> node.joinedAfter < version)
                .map(node -> node.worker)
                .toList();
    }

    List<NodeProcessId> workers() {
        return makersOf(Long.MAX_VALUE);
    }

    NodeProcessId worker(String id) {
        return node(id).worker;
    }

    int size() {
        return nodes.size();
    }

    private Optional<NodeProcessId> first(Predicate<Node> wanted) {
        return nodes.values().stream().filter(wanted).findFirst().map(node -> node.worker);
    }

    private Node node(String id) {
        return requireNonNull(nodes.get(id), id);
    }
}
