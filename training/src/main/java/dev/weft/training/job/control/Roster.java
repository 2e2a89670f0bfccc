package dev.weft.training.job.control;

import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.health.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Which nodes a job may use, by the judge's verdicts, and when the planner should have a look at them. Times are in milliseconds. */
final class Roster {
    /** An accusation reaches the judge with a heartbeat. Until then the job takes it for proven. */
    private static final long VERDICT_MILLIS = 3_000;

    private static final long AVOIDANCE_MILLIS = 20_000;

    /** A job with less time left than this takes in no node, since it would not win back the cost. */
    private static final long WORTH_A_NODE_MILLIS = 10_000;

    private static final long FIRST_LOOK_MILLIS = 30_000;
    private static final long LOOK_GAP_MILLIS_MAX = 300_000;

    private final Map<NodeProcessId, Long> avoidedUntil = new HashMap<>();
    private DriverEvent.Tick cluster = new DriverEvent.Tick(List.of(), Map.of());
    private boolean known;

    /** Whether the job has had an attempt. Its first takes in starting nodes, since those of a new cluster get warm one by one. */
    private boolean underWay;

    private Set<NodeProcessId> seated = Set.of();
    private Set<NodeProcessId> considered = Set.of();
    private long openedAt;
    private long consideredAt;

    Roster(boolean underWay) {
        this.underWay = underWay;
    }

    void update(DriverEvent.Tick tick, long now) {
        cluster = tick;
        known = true;
        avoidedUntil.values().removeIf(until -> now >= until);
    }

    boolean isKnown() {
        return known;
    }

    void opened(List<NodeProcessId> workers, List<NodeProcessId> offered, long now) {
        underWay = true;
        seated = new HashSet<>(workers);
        considered = new HashSet<>(offered);
        openedAt = now;
        consideredAt = now;
    }

    /** Keeps this job off a node for a while. An accusation would take the node from all other jobs too. */
    void avoid(NodeProcessId culprit, long now) {
        avoidedUntil.put(culprit, now + AVOIDANCE_MILLIS);
    }

    /** Returns the evidence against a culprit. There is none against a process that has ended, since it would hit its successor. */
    Optional<DriverCommand> accuse(NodeProcessId culprit, String deed, long now) {
        avoidedUntil.put(culprit, now + VERDICT_MILLIS);
        return cluster.alive().contains(culprit)
                ? Optional.of(new DriverCommand.Accuse(culprit.id(), deed))
                : Optional.empty();
    }

    DriverCommand.Open offer() {
        List<NodeProcessId> trusted = trusted();
        Set<NodeProcessId> chosen = new HashSet<>(trusted);
        return new DriverCommand.Open(
                trusted,
                cluster.alive().stream()
                        .filter(worker -> !chosen.contains(worker))
                        .toList());
    }

    /**
     * Gives the planner a look when a node has joined, returned or recovered, or one of the attempt's has fallen sick. Spares, and
     * sick nodes that could not be spared, get further looks, ever more rarely: a laggard may have recovered, or another job have
     * given back its memory.
     */
    Optional<DriverCommand> reconsider(Attempt attempt, long now) {
        if (attempt.workers().size() > seated.size()) {
            // A plan that was made while those nodes joined has been dropped.
            seated = new HashSet<>(attempt.workers());
            considered = seated;
        }
        List<NodeProcessId> offered = trusted();
        Set<NodeProcessId> trusted = new HashSet<>(offered);
        boolean due = now - consideredAt >= Math.clamp(consideredAt - openedAt, FIRST_LOOK_MILLIS, LOOK_GAP_MILLIS_MAX);
        boolean worthIt = !trusted.containsAll(seated)
                || (trusted.size() > seated.size() && attempt.millisLeft(now).orElse(0) > WORTH_A_NODE_MILLIS);
        if (trusted.equals(seated)) {
            considered = trusted;
        }
        if (!attempt.isWhole() || !worthIt || (trusted.equals(considered) && !due)) {
            return Optional.empty();
        }
        considered = trusted;
        consideredAt = now;
        return Optional.of(new DriverCommand.Reconsider(attempt.number(), offered));
    }

    boolean trustsAllOf(Attempt attempt) {
        return new HashSet<>(trusted()).containsAll(attempt.workers());
    }

    /** The planner has dropped what it had prepared, so any spare or sick node is news to it again. */
    void forgetLooks() {
        considered = seated;
    }

    Verdict verdict(NodeProcessId worker) {
        return cluster.verdicts().getOrDefault(worker.id(), Verdict.WELL);
    }

    /** All would wait for a node that is still compiling, so that is passed over, unless most are. */
    private List<NodeProcessId> trusted() {
        List<NodeProcessId> sound = cluster.alive().stream()
                .filter(worker -> !avoidedUntil.containsKey(worker)
                        && verdict(worker).without(Ailment.STARTING).isFitFor(Duty.TRAINING))
                .toList();
        List<NodeProcessId> warm = sound.stream()
                .filter(worker -> seated.contains(worker) || !verdict(worker).has(Ailment.STARTING))
                .toList();
        return underWay && 2 * warm.size() >= sound.size() ? warm : sound;
    }
}
