package dev.weft.training.job.control;

import dev.weft.training.job.protocol.NodeFailure;
import dev.weft.training.job.protocol.NodeFailure.Kind;
import dev.weft.training.job.protocol.ProgressReport.Saved;
import dev.weft.training.version.IterationLoss;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The versions of an attempt that wait to be committed. They go in order, one at a time, once every node has saved its share and
 * reported its losses. None goes from the iteration on at which training diverged.
 */
final class CommitQueue {
    private final OpenedAttempt attempt;
    private final GrantPolicy grantPolicy;
    private final Crew crew;
    private final Inquest inquest;
    private final LossLedger losses;
    private final Map<Long, Map<String, Saved>> saved = new HashMap<>();
    private OptionalLong divergedAt = OptionalLong.empty();
    private OptionalLong committingSince = OptionalLong.empty();
    private boolean writingLosses;

    CommitQueue(OpenedAttempt attempt, GrantPolicy grantPolicy, Crew crew, Inquest inquest) {
        this.attempt = attempt;
        this.grantPolicy = grantPolicy;
        this.crew = crew;
        this.inquest = inquest;
        this.losses = new LossLedger(attempt.from(), attempt.computesLoss());
    }

    void addLoss(IterationLoss loss) {
        losses.add(loss);
        if (!Float.isFinite(loss.value())) {
            diverge(loss.iteration());
        }
    }

    /** Returns whether the share's version is yet to be committed. */
    boolean addShare(String node, Saved share) {
        if (share.version() <= grantPolicy.committed()) {
            return false;
        }
        saved.computeIfAbsent(share.version(), _ -> new TreeMap<>()).put(node, share);
        return true;
    }

    /** A node saves its versions in order, so the weight that is not finite is in the first that it has not saved. */
    void divergeOn(String node) {
        grantPolicy.uncommitted().stream()
                .filter(version -> !sharesOf(version).containsKey(node))
                .findFirst()
                .ifPresent(this::diverge);
    }

    private void diverge(long iteration) {
        divergedAt = OptionalLong.of(Math.min(iteration, divergedAt.orElse(iteration)));
    }

    void committed(long version, long now) {
        grantPolicy.committed(version, savingMillis(version) + now - committingSince.orElseThrow(), now);
        saved.remove(version);
        committingSince = OptionalLong.empty();
    }

    void lossesWritten() {
        writingLosses = false;
    }

    /** What can be stored now, if the last such command has been answered. */
    Optional<DriverCommand> poll(long now) {
        return isCommitting() || writingLosses ? Optional.empty() : commit(now).or(() -> writeLosses(now));
    }

    private Optional<DriverCommand> commit(long now) {
        long version = next().orElse(Long.MAX_VALUE);
        if (grantPolicy.finished() < version || firstYetToSave(version).isPresent()) {
            return Optional.empty();
        }
        return takeLosses(version, now).map(history -> {
            committingSince = OptionalLong.of(now);
            return new DriverCommand.Commit(
                    attempt.attempt(),
                    grantPolicy.committed(),
                    version,
                    sharesOf(version).values().stream()
                            .flatMap(share -> share.part().stream())
                            .toList(),
                    history);
        });
    }

    /** A lost version is computed again without a commit on the way, however far that is, so its losses leave in pieces. */
    private Optional<DriverCommand> writeLosses(long now) {
        long upTo = losses.handedOver() + GrantPolicy.UNSAVED_ITERATIONS_MAX;
        if (grantPolicy.committed() < 0
                || upTo > grantPolicy.finished()
                || upTo >= attempt.restoring().orElse(0)) {
            return Optional.empty();
        }
        writingLosses = true;
        return takeLosses(upTo, now).map(taken -> new DriverCommand.WriteLosses(attempt.attempt(), taken));
    }

    private Optional<List<IterationLoss>> takeLosses(long upTo, long now) {
        Optional<List<IterationLoss>> taken = losses.take(upTo);
        if (taken.isEmpty()) {
            String reason = "The loss of an iteration up to %d was never reported".formatted(upTo);
            inquest.open(NodeFailure.of(Kind.UNEXPECTED, reason), now);
        }
        return taken;
    }

    /** The version that is being committed, or else the next to be. */
    OptionalLong next() {
        return grantPolicy.uncommitted().stream()
                .mapToLong(Long::longValue)
                .filter(version -> version < divergedAt.orElse(Long.MAX_VALUE))
                .findFirst();
    }

    Optional<NodeProcessId> firstYetToSave(long version) {
        Map<String, Saved> shares = sharesOf(version);
        return crew.makersOf(version).stream()
                .filter(worker -> !shares.containsKey(worker.id()))
                .findFirst();
    }

    /** The longest that a node has taken to save its share of a version, among those that are done. */
    long savingMillis(long version) {
        return sharesOf(version).values().stream()
                .mapToLong(Saved::millis)
                .max()
                .orElse(0);
    }

    boolean isCommitting() {
        return committingSince.isPresent();
    }

    OptionalLong divergedAt() {
        return divergedAt;
    }

    OptionalDouble lossOf(long iteration) {
        return losses.of(iteration);
    }

    private Map<String, Saved> sharesOf(long version) {
        return saved.getOrDefault(version, Map.of());
    }
}
