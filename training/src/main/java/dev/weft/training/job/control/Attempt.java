package dev.weft.training.job.control;

import dev.weft.store.FileWriter;
import dev.weft.training.input.Spool;
import dev.weft.training.job.protocol.Grant;
import dev.weft.training.job.protocol.NodeFailure;
import dev.weft.training.job.protocol.NodeFailure.Kind;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.job.protocol.ProgressReport.Saved;
import dev.weft.training.version.IterationLoss;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;

/** One attempt at a job, by one set of nodes. It goes on until it is over or broken, and is never repaired. */
final class Attempt {
    /** A node that is silent for this long has failed, since agents report at least every two seconds. */
    private static final long SILENCE_MILLIS = 10_000;

    private static final long REPORT_GAP_MILLIS_MAX = 3_000;

    /** A node that keeps reporting, but for this long answers no call, is cut off in one direction. */
    private static final long UNCALLABLE_MILLIS = 8_000;

    /** How long to gather reports after a failure, before deciding who caused it. */
    private static final long INQUEST_MILLIS = 300;

    private static final long GRACE_MILLIS_MAX = 12_000;
    /**
     * A job waits for a silent node for at most its unsaved time over this number, since a node that stays away for
     * long seldom comes back soon.
     */
    private static final long UNSAVED_PER_GRACE = 5;
    /** With less unsaved work than this, a new attempt is cheaper than any wait. */
    private static final long WORTH_WAITING_MILLIS = 4_000;

    private static final long NOTICEABLE_MILLIS = 5_000;

    /**
     * The most by which slow iterations can stretch the wait for progress. A job that crawls must not come to take that
     * for normal.
     */
    private static final int SLOWDOWN_MAX = 4;

    private static final long PATIENCE_MILLIS = 60_000;

    /** Failures of any kind double the patience at most so often. */
    private static final int PATIENCE_DOUBLINGS_MAX = 4;

    /** Standstills double it on, to two years, since the work may simply take that long. */
    private static final int STANDSTILL_DOUBLINGS_MAX = 20;

    /**
     * Why an attempt broke down.
     *
     * @param culprits the nodes to do without next time
     */
    record Breakdown(Kind kind, String reason, List<NodeProcessId> culprits) {}

    private static final class Node {
        final NodeProcessId worker;
        long finished;
        long heardAt;
        long upAt;
        /** Since when the node has been heard without a gap. */
        long steadySince;
        /** When the driver last failed to call it. */
        long uncallableAt = Long.MIN_VALUE;

        Node(NodeProcessId worker, long finished, long heardAt) {
            this.worker = worker;
            this.finished = finished;
            this.heardAt = heardAt;
            this.upAt = heardAt;
            this.steadySince = heardAt;
        }

        void heard(long now) {
            steadySince = now - heardAt > REPORT_GAP_MILLIS_MAX ? now : steadySince;
            heardAt = now;
        }
    }

    private final OpenedAttempt openedAttempt;
    private final JobGoal goal;
    private final GrantPolicy grantPolicy;
    private final SpoolPrefetch spoolPrefetch;
    private final int patience;
    private final SequencedMap<String, Node> nodes = new LinkedHashMap<>();
    private final NavigableMap<Long, IterationLoss> losses = new TreeMap<>();
    private final Map<Long, SequencedMap<String, Saved>> saved = new HashMap<>();
    private final SequencedMap<String, String> blames = new LinkedHashMap<>();

    private Optional<NodeFailure> failure = Optional.empty();
    private long failedAt;
    private boolean stoodStill;
    private OptionalLong divergedAt = OptionalLong.empty();
    private OptionalLong committingSince = OptionalLong.empty();
    private OptionalDouble lastLoss = OptionalDouble.empty();
    /** The losses up to this iteration have been handed to the driver, with a commit or without. */
    private long lossesHandedOver;

    private boolean writingLosses;
    private long progressAt;
    /** When a node last said that it was at work on a save. */
    private long savingAt = Long.MIN_VALUE;

    private long forgivenAt = Long.MIN_VALUE;

    /**
     * @param failuresBefore how many attempts in a row have broken down since the last commit
     * @param standstillsBefore how many of those {@link #stoodStill stood still}
     */
    Attempt(
            OpenedAttempt openedAttempt,
            JobGoal goal,
            int failuresBefore,
            int standstillsBefore,
            LongToDoubleFunction millisBetweenFailures,
            long now) {
        this.openedAttempt = openedAttempt;
        // A restored version is the only one to save: all those before it have their records already.
        this.goal = openedAttempt.restoring().isPresent()
                ? new JobGoal(openedAttempt.restoring().getAsLong(), JobGoal.NONE, JobGoal.NONE)
                : goal;
        this.grantPolicy = new GrantPolicy(
                openedAttempt.from(),
                this.goal,
                openedAttempt.bytesPerNode(),
                openedAttempt.iterationMillis(),
                openedAttempt.slack(),
                millisBetweenFailures,
                now);
        this.spoolPrefetch = new SpoolPrefetch(openedAttempt.from());
        // If the nodes were merely slow, or faults come faster than commits, the same again would never get anywhere.
        this.patience = 1
                << Math.max(
                        Math.min(failuresBefore, PATIENCE_DOUBLINGS_MAX),
                        Math.min(standstillsBefore, STANDSTILL_DOUBLINGS_MAX));
        if (failuresBefore > 1) {
            grantPolicy.commitEarly();
        }
        this.progressAt = now;
        this.lossesHandedOver = Math.max(0, openedAttempt.from());
        openedAttempt.workers().forEach(worker -> nodes.put(worker.id(), new Node(worker, openedAttempt.from(), now)));
    }

    DriverCommand start() {
        return sendGrant();
    }

    void learn(DriverEvent.InAttempt event, long now, List<DriverCommand> commands) {
        switch (event) {
            case DriverEvent.Reported(var report) -> hear(report, now);
            case DriverEvent.NodeDroppedOut(var _, var node, var reason) -> lose(nodes.get(node), reason, now);
            case DriverEvent.NodeStarting(var _, var node) -> nodes.get(node).heard(now);
            case DriverEvent.CallUnanswered(var _, var node, long millis) ->
                missCall(nodes.get(node), millis, now, commands);
            case DriverEvent.Fed(var _, var spool) -> spoolPrefetch.add(spool);
            case DriverEvent.NotFed(var _, var reason) -> spoolPrefetch.failed(reason, now);
            case DriverEvent.NotCommitted(var _, var reason) -> fail(NodeFailure.of(Kind.CLUSTER, reason), now);
            case DriverEvent.LossesWritten _ -> writingLosses = false;
            case DriverEvent.Committed(var _, var version) -> {
                grantPolicy.committed(version, savingMillis(version) + now - committingSince.orElseThrow(), now);
                saved.remove(version);
                committingSince = OptionalLong.empty();
                progressAt = now;
                commands.add(new DriverCommand.ReleaseSpools(version + 1));
            }
        }
    }

    /** The longest that a node has taken to save its share of a version, among those that are done. */
    private long savingMillis(long version) {
        return saved.getOrDefault(version, new TreeMap<>()).values().stream()
                .mapToLong(Saved::millis)
                .max()
                .orElse(0);
    }

    private void hear(ProgressReport report, long now) {
        Node node = nodes.get(report.node());
        node.heard(now);
        for (IterationLoss loss : report.losses()) {
            if (loss.iteration() > lossesHandedOver) {
                losses.put(loss.iteration(), loss);
                lastLoss = OptionalDouble.of(loss.value());
            }
            if (!Float.isFinite(loss.value()) && loss.iteration() < divergedAt.orElse(Long.MAX_VALUE)) {
                divergedAt = OptionalLong.of(loss.iteration());
            }
        }
        for (Saved share : report.saved()) {
            if (share.version() > grantPolicy.committed()) {
                saved.computeIfAbsent(share.version(), _ -> new TreeMap<>()).put(report.node(), share);
                progressAt = now;
            }
        }
        report.saveStandstillMillis().ifPresent(standstill -> hearOfSave(node, standstill, now));
        if (report.finished() > node.finished) {
            node.finished = report.finished();
            progressAt = now;
            grantPolicy.finished(
                    nodes.values().stream()
                            .mapToLong(each -> each.finished)
                            .min()
                            .orElseThrow(),
                    now);
            spoolPrefetch.consumed(grantPolicy.finished());
        }
        report.failure().ifPresent(reported -> hearOfFailure(node, reported, now));
    }

    /** Iterations go on while a version is saved, so their progress says nothing about the save's. */
    private void hearOfSave(Node node, long standstillMillis, long now) {
        savingAt = now;
        progressAt = Math.max(progressAt, now - standstillMillis);
        if (standstillMillis > Math.max(patience * PATIENCE_MILLIS, syncMillisMax())) {
            lose(node, "makes no progress in saving a version", now);
        }
    }

    private long syncMillisMax() {
        return FileWriter.syncTimeMax(openedAttempt.bytesPerNode()).toMillis();
    }

    /** A node that stands still answers no call either, but is silent too, and gets its grace from {@link #watch}. */
    private void missCall(Node node, long unansweredMillis, long now, List<DriverCommand> commands) {
        node.uncallableAt = now;
        if (Math.min(unansweredMillis, node.heardAt - node.steadySince) >= UNCALLABLE_MILLIS
                && now - node.heardAt <= REPORT_GAP_MILLIS_MAX) {
            lose(node, "does not answer calls, though its own get through", now);
            commands.add(new DriverCommand.Doubt(node.worker.id()));
        }
    }

    private void hearOfFailure(Node node, NodeFailure reported, long now) {
        if (reported.kind() == Kind.DIVERGED) {
            // The node saves its versions in order, and this is the first that it could not.
            grantPolicy.uncommitted().stream()
                    .filter(version ->
                            !saved.getOrDefault(version, new TreeMap<>()).containsKey(node.worker.id()))
                    .findFirst()
                    .filter(version -> version < divergedAt.orElse(Long.MAX_VALUE))
                    .ifPresent(version -> divergedAt = OptionalLong.of(version));
            return;
        }
        reported.blamed().ifPresent(blamed -> blames.putIfAbsent(node.worker.id(), blamed));
        fail(NodeFailure.of(reported.kind(), node.worker.name() + ": " + reported.message()), now);
    }

    /** Looks for nodes that have died, restarted or fallen silent, and for work that has stopped without a word. */
    void watch(List<NodeProcessId> alive, long now) {
        Set<NodeProcessId> up = new HashSet<>(alive);
        for (Node node : nodes.values()) {
            node.upAt = up.contains(node.worker) ? now : node.upAt;
            if (!up.contains(node.worker) && now - node.upAt >= graceMillis(node.upAt)) {
                lose(node, "is down or cut off", now);
            } else if (now - node.heardAt > SILENCE_MILLIS + graceMillis(node.heardAt) / 2) {
                lose(node, "has fallen silent", now);
            }
        }
        if (!isWaitingForSpool()
                && !isValidating()
                && hasStoodStillFor(patience * Math.max(PATIENCE_MILLIS, 20 * iterationMillis()), now)) {
            stoodStill = true;
            fail(NodeFailure.of(Kind.CLUSTER, waitingFor(now)), now);
        }
    }

    /**
     * How long to wait for a silent node. Among hundreds of machines one now and then stands still for a few seconds.
     * Giving up on it costs all the work that was unsaved when it stopped, so the job waits longer the more of it there
     * is. A node that has died breaks its links, and gets no grace.
     */
    private long graceMillis(long stoppedAt) {
        long unsaved = Math.max(stoppedAt - grantPolicy.committedAt(), openedAttempt.iterationMillis());
        return unsaved < WORTH_WAITING_MILLIS
                ? 0
                : Math.clamp(unsaved / UNSAVED_PER_GRACE, WORTH_WAITING_MILLIS, GRACE_MILLIS_MAX);
    }

    /** Restarts the timers after the driver itself was held up, when the nodes' silence means nothing. */
    void forgiveSilence(long now) {
        nodes.values().forEach(node -> node.heard(now));
        forgivenAt = now;
    }

    private void lose(Node node, String reason, long now) {
        blames.put(node.worker.id(), node.worker.id());
        fail(NodeFailure.of(Kind.CLUSTER, node.worker.name() + " " + reason), now);
    }

    private void fail(NodeFailure cause, long now) {
        if (failure.isEmpty()) {
            failedAt = now;
        }
        // Broken links follow from every other kind of failure, and their reports may well arrive first.
        if (failure.isEmpty() || (failure.get().kind() == Kind.CLUSTER && cause.kind() != Kind.CLUSTER)) {
            failure = Optional.of(cause);
        }
    }

    void act(long now, List<DriverCommand> commands) {
        if (failure.isPresent()) {
            return;
        }
        commit(now).or(() -> writeLosses(now)).ifPresent(commands::add);
        if (divergedAt.isPresent()) {
            return;
        }
        boolean idle = grantPolicy.granted() == grantPolicy.finished();
        if (grantPolicy.advance(spoolPrefetch.fed(), now)) {
            progressAt = idle ? now : progressAt;
            commands.add(sendGrant());
        }
        spoolPrefetch
                .replenish(
                        number(),
                        grantPolicy.granted(),
                        grantPolicy.lastNeeded(openedAttempt.iterationMillis(), now),
                        grantPolicy.iterationMillis(),
                        now)
                .ifPresent(commands::add);
    }

    private DriverCommand sendGrant() {
        return new DriverCommand.SendGrant(
                number(), new Grant(grantPolicy.granted(), grantPolicy.uncommitted(), spoolPrefetch.spools()));
    }

    /**
     * Returns the next commit, if one is ready. Versions are committed in order, one at a time, once every node has
     * saved its share and reported its losses.
     */
    private Optional<DriverCommand> commit(long now) {
        OptionalLong next = nextToCommit();
        if (committingSince.isPresent() || writingLosses || next.isEmpty()) {
            return Optional.empty();
        }
        long version = next.getAsLong();
        if (grantPolicy.finished() < version
                || !saved.containsKey(version)
                || saved.get(version).size() < nodes.size()) {
            return Optional.empty();
        }
        Optional<List<IterationLoss>> history = takeLosses(version, now);
        if (history.isEmpty()) {
            return Optional.empty();
        }
        committingSince = OptionalLong.of(now);
        return Optional.of(new DriverCommand.Commit(
                number(),
                grantPolicy.committed(),
                version,
                saved.get(version).values().stream()
                        .flatMap(share -> share.part().stream())
                        .toList(),
                history.get()));
    }

    /** A lost version is computed again without a commit on the way, however far that is, so its losses leave in pieces. */
    private Optional<DriverCommand> writeLosses(long now) {
        long upTo = lossesHandedOver + GrantPolicy.UNSAVED_ITERATIONS_MAX;
        boolean due = isRestoring()
                && grantPolicy.committed() >= 0
                && upTo <= grantPolicy.finished()
                && upTo < goal.version();
        if (!due || writingLosses || committingSince.isPresent()) {
            return Optional.empty();
        }
        writingLosses = true;
        return takeLosses(upTo, now).map(taken -> new DriverCommand.WriteLosses(number(), taken));
    }

    /** Gives up the losses up to an iteration that all nodes have finished. If one is missing, the attempt fails. */
    private Optional<List<IterationLoss>> takeLosses(long upTo, long now) {
        List<IterationLoss> taken = List.copyOf(losses.headMap(upTo, true).values());
        if (openedAttempt.computesLoss() && taken.size() != upTo - lossesHandedOver) {
            fail(
                    NodeFailure.of(
                            Kind.UNEXPECTED, "The loss of an iteration up to %d was never reported".formatted(upTo)),
                    now);
            return Optional.empty();
        }
        losses.headMap(upTo, true).clear();
        lossesHandedOver = upTo;
        return Optional.of(taken);
    }

    private OptionalLong nextToCommit() {
        return grantPolicy.uncommitted().stream()
                .mapToLong(Long::longValue)
                .filter(version -> version < divergedAt.orElse(Long.MAX_VALUE))
                .findFirst();
    }

    Optional<Breakdown> breakdown(long now) {
        if (divergedAt.isPresent() && nextToCommit().isEmpty()) {
            String reason = "Training diverged: the loss or a weight is NaN or infinite at iteration %d"
                    .formatted(divergedAt.getAsLong());
            return Optional.of(new Breakdown(Kind.DIVERGED, reason, List.of()));
        }
        return failure.filter(_ -> now - failedAt >= INQUEST_MILLIS)
                .map(cause -> new Breakdown(cause.kind(), cause.message(), culprits()));
    }

    /**
     * The nodes that caused the breakdown. When most nodes seem to fail at once, none is blamed, since it is the
     * driver's own gateway that was out of touch.
     */
    private List<NodeProcessId> culprits() {
        Set<String> culprits = BannedNodes.culprits(blames);
        return culprits.size() > Math.max(1, nodes.size() / 2)
                ? List.of()
                : culprits.stream().map(id -> nodes.get(id).worker).toList();
    }

    /** Whether it was given up because its nodes finished nothing for too long. */
    boolean stoodStill() {
        return stoodStill;
    }

    void endSoon() {
        grantPolicy.endSoon();
    }

    void endForNow() {
        grantPolicy.endForNow();
    }

    boolean isOver() {
        return grantPolicy.isOver();
    }

    private boolean isWaitingForSpool() {
        // The spool's last iteration may be held back.
        return grantPolicy.finished() == grantPolicy.granted()
                && grantPolicy.finished() >= spoolPrefetch.fed() - (grantPolicy.isHoldingBack() ? 1 : 0)
                && grantPolicy.finished() < grantPolicy.end();
    }

    /**
     * Whether the held-out rows are being scored. That takes a scan of the source, which may be long, and which fails
     * by itself if a node does.
     */
    boolean isValidating() {
        return committingSince.isPresent() && goal.validates(nextToCommit().orElse(0));
    }

    /**
     * Whether the nodes have made no progress for so long that a job which must end should not wait for them. The longer
     * their work takes, and the more of it is unsaved, the longer they get. A commit needs the same disks as its save.
     */
    boolean isStuck(long patienceMillis, long now) {
        long commitCost =
                Math.max(grantPolicy.commitCost(), savingMillis(nextToCommit().orElse(0)));
        long usual = 3 * Math.max(iterationMillis(), commitCost);
        long atStake = (progressAt - grantPolicy.committedAt()) / UNSAVED_PER_GRACE;
        return !isWaitingForSpool() && hasStoodStillFor(Math.max(patienceMillis, Math.max(usual, atStake)), now);
    }

    /**
     * A sync shows no progress, however well it goes. So while a node says that it is at work on a save, the attempt also
     * gets the time that the store allows the slowest disk.
     */
    private boolean hasStoodStillFor(long millis, long now) {
        long syncMillis = savingAt > now - REPORT_GAP_MILLIS_MAX ? syncMillisMax() : 0;
        return now - Math.max(progressAt, forgivenAt) > Math.max(millis, syncMillis);
    }

    /** Whether the nodes have finished an iteration of the job's own that trains. */
    boolean hasTrained() {
        return !isRestoring() && grantPolicy.finished() > Math.max(0, openedAttempt.from());
    }

    boolean cannotSample() {
        return spoolPrefetch.trouble().isPresent();
    }

    boolean isRestoring() {
        return openedAttempt.restoring().isPresent();
    }

    boolean hasProgressed() {
        return grantPolicy.committed() > openedAttempt.from();
    }

    int size() {
        return nodes.size();
    }

    long number() {
        return openedAttempt.attempt();
    }

    long committed() {
        return grantPolicy.committed();
    }

    List<Spool> spools() {
        return spoolPrefetch.spools();
    }

    /** How long until the goal, if the speed is known. */
    OptionalLong millisLeft(long now) {
        long left = goal.deadline() == JobGoal.NONE ? JobGoal.NONE : Math.max(0, goal.deadline() - now);
        if (goal.version() != JobGoal.NONE && grantPolicy.iterationMillis() > 0) {
            return OptionalLong.of(
                    (long) Math.min(left, (goal.version() - grantPolicy.finished()) * grantPolicy.iterationMillis()));
        }
        return left == JobGoal.NONE ? OptionalLong.empty() : OptionalLong.of(left);
    }

    JobStatus status(long now) {
        Optional<String> activity = Optional.empty();
        Optional<String> stall = failure.map(NodeFailure::message);
        if (isWaitingForSpool()) {
            activity = Optional.of("sampling the source");
            stall = stall.or(() -> spoolPrefetch.trouble().map(reason -> "Cannot sample the source: " + reason));
        } else if (isValidating()) {
            activity = Optional.of("scoring the held-out rows");
        } else if (now - progressAt
                > Math.max(
                        NOTICEABLE_MILLIS,
                        3 * Math.min(iterationMillis(), SLOWDOWN_MAX * openedAttempt.iterationMillis()))) {
            stall = stall.or(() -> Optional.of(waitingFor(now)));
        }
        if (isRestoring()) {
            stall = stall.or(() ->
                    Optional.of("Version %d has lost files, and is being computed again".formatted(goal.version())));
        }
        return new JobStatus(
                grantPolicy.finished() < 0 ? OptionalLong.empty() : OptionalLong.of(grantPolicy.finished()),
                lastLoss,
                grantPolicy.iterationMillis() > 0
                        ? OptionalDouble.of(grantPolicy.iterationMillis())
                        : OptionalDouble.empty(),
                millisLeft(now),
                nodes.size(),
                activity,
                stall);
    }

    private long iterationMillis() {
        return Math.max((long) grantPolicy.iterationMillis(), openedAttempt.iterationMillis());
    }

    private String waitingFor(long now) {
        Optional<Node> uncallable = nodes.values().stream()
                .filter(node -> node.uncallableAt > now - SILENCE_MILLIS)
                .findFirst();
        if (uncallable.isPresent()) {
            return "Waiting for %s to answer".formatted(uncallable.get().worker.name());
        }
        if (grantPolicy.granted() > grantPolicy.finished()) {
            Node slowest = nodes.values().stream()
                    .filter(node -> node.finished == grantPolicy.finished())
                    .findFirst()
                    .orElseThrow();
            return "Waiting for %s to finish iteration %d".formatted(slowest.worker.name(), grantPolicy.finished() + 1);
        }
        long version = nextToCommit().orElse(grantPolicy.granted());
        return nodes.values().stream()
                .filter(node -> !saved.getOrDefault(version, new TreeMap<>()).containsKey(node.worker.id()))
                .findFirst()
                .map(node -> "Waiting for %s to save version %d".formatted(node.worker.name(), version))
                .orElse("Waiting for the catalog to commit version " + version);
    }
}
