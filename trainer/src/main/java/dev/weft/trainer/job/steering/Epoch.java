package dev.weft.trainer.job.steering;

import dev.weft.trainer.feed.Spool;
import dev.weft.trainer.job.protocol.Failure;
import dev.weft.trainer.job.protocol.Failure.Kind;
import dev.weft.trainer.job.protocol.Grant;
import dev.weft.trainer.job.protocol.Report;
import dev.weft.trainer.job.protocol.Report.Saved;
import dev.weft.trainer.version.Loss;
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

/** One attempt at a job, by one set of nodes. It goes on until it is over or broken, and is never repaired. */
final class Epoch {
    /** Agents report at least every two seconds. */
    private static final long SILENCE_MILLIS = 10_000;

    /** How long to gather reports after a failure, before deciding who caused it. */
    private static final long INQUEST_MILLIS = 300;

    private static final long GRACE_MILLIS = 4_000;
    private static final long NOTICEABLE_MILLIS = 5_000;

    /** A job that crawls must not come to take that for normal. */
    private static final int SLOWDOWN_MAX = 4;

    private static final long PATIENCE_MILLIS = 60_000;
    private static final int PATIENCE_DOUBLINGS_MAX = 4;

    /** @param culprits the nodes to do without next time */
    record Breakdown(Kind kind, String reason, List<Worker> culprits) {}

    private static final class Node {
        final Worker worker;
        long finished;
        long heardAt;
        long upAt;

        Node(Worker worker, long finished, long heardAt) {
            this.worker = worker;
            this.finished = finished;
            this.heardAt = heardAt;
            this.upAt = heardAt;
        }
    }

    private final Opening opening;
    private final Goal goal;
    private final Pace pace;
    private final Supply supply;
    private final int patience;
    private final SequencedMap<String, Node> nodes = new LinkedHashMap<>();
    private final NavigableMap<Long, Loss> losses = new TreeMap<>();
    private final Map<Long, SequencedMap<String, Saved>> saved = new HashMap<>();
    private final SequencedMap<String, String> blames = new LinkedHashMap<>();

    private Optional<Failure> failure = Optional.empty();
    private long failedAt;
    private OptionalLong divergedAt = OptionalLong.empty();
    private OptionalLong committingSince = OptionalLong.empty();
    private OptionalDouble lastLoss = OptionalDouble.empty();
    private long progressAt;

    /** @param failuresBefore how many epochs in a row have broken down since the last commit */
    Epoch(Opening opening, Goal goal, int failuresBefore, long now) {
        this.opening = opening;
        // A restored version is the only one to save: all those before it have their records already.
        this.goal = opening.restoring().isPresent()
                ? new Goal(opening.restoring().getAsLong(), Goal.NONE, Goal.NONE)
                : goal;
        this.pace = new Pace(opening.from(), this.goal, opening.bytesPerNode(), opening.iterationMillis(), now);
        this.supply = new Supply(opening.from());
        // If the nodes were merely slow, or faults come faster than commits, the same again would never get anywhere.
        this.patience = 1 << Math.min(failuresBefore, PATIENCE_DOUBLINGS_MAX);
        if (failuresBefore > 1) {
            pace.commitEarly();
        }
        this.progressAt = now;
        opening.workers().forEach(worker -> nodes.put(worker.id(), new Node(worker, opening.from(), now)));
    }

    Command start() {
        return steer();
    }

    void learn(Event.InEpoch event, long now, List<Command> commands) {
        switch (event) {
            case Event.Reported(var report) -> hear(report, now);
            case Event.Deserted(var _, var node, var reason) -> lose(nodes.get(node), reason, now);
            case Event.Fed(var _, var spool) -> supply.add(spool);
            case Event.NotFed(var _, var reason) -> supply.failed(reason, now);
            case Event.NotCommitted(var _, var reason) -> fail(Failure.of(Kind.CLUSTER, reason), now);
            case Event.Committed(var _, var version) -> {
                long saving = saved.remove(version).values().stream()
                        .mapToLong(Saved::millis)
                        .max()
                        .orElse(0);
                pace.committed(version, saving + now - committingSince.orElseThrow(), now);
                committingSince = OptionalLong.empty();
                losses.headMap(version, true).clear();
                progressAt = now;
                commands.add(new Command.ReleaseSpools(version + 1));
            }
        }
    }

    private void hear(Report report, long now) {
        Node node = nodes.get(report.node());
        node.heardAt = now;
        for (Loss loss : report.losses()) {
            if (loss.iteration() > pace.committed()) {
                losses.put(loss.iteration(), loss);
                lastLoss = OptionalDouble.of(loss.value());
            }
            if (!Float.isFinite(loss.value()) && loss.iteration() < divergedAt.orElse(Long.MAX_VALUE)) {
                divergedAt = OptionalLong.of(loss.iteration());
            }
        }
        for (Saved share : report.saved()) {
            if (share.version() > pace.committed()) {
                saved.computeIfAbsent(share.version(), _ -> new TreeMap<>()).put(report.node(), share);
                progressAt = now;
            }
        }
        if (report.finished() > node.finished) {
            node.finished = report.finished();
            progressAt = now;
            pace.finished(
                    nodes.values().stream()
                            .mapToLong(each -> each.finished)
                            .min()
                            .orElseThrow(),
                    now);
            supply.consumed(pace.finished());
        }
        report.failure().ifPresent(reported -> hearOfFailure(node, reported, now));
    }

    private void hearOfFailure(Node node, Failure reported, long now) {
        if (reported.kind() == Kind.DIVERGED) {
            // The node saves its versions in order, and this is the first that it could not.
            pace.uncommitted().stream()
                    .filter(version ->
                            !saved.getOrDefault(version, new TreeMap<>()).containsKey(node.worker.id()))
                    .findFirst()
                    .filter(version -> version < divergedAt.orElse(Long.MAX_VALUE))
                    .ifPresent(version -> divergedAt = OptionalLong.of(version));
            return;
        }
        reported.blamed().ifPresent(blamed -> blames.putIfAbsent(node.worker.id(), blamed));
        fail(Failure.of(reported.kind(), node.worker.name() + ": " + reported.message()), now);
    }

    /** Looks for nodes that have died, restarted or fallen silent, and for work that has stopped without a word. */
    void watch(List<Worker> alive, long now) {
        Set<Worker> up = new HashSet<>(alive);
        for (Node node : nodes.values()) {
            node.upAt = up.contains(node.worker) ? now : node.upAt;
            if (!up.contains(node.worker) && now - node.upAt >= graceMillis()) {
                lose(node, "is down or cut off", now);
            } else if (now - node.heardAt > SILENCE_MILLIS) {
                lose(node, "has fallen silent", now);
            }
        }
        if (!isWaitingForSpool()
                && !isValidating()
                && now - progressAt > patience * Math.max(PATIENCE_MILLIS, 20 * iterationMillis())) {
            fail(Failure.of(Kind.CLUSTER, waitingFor()), now);
        }
    }

    /**
     * Among hundreds of machines one now and then stands still for a few seconds. Where iterations are long, waiting
     * for it is cheaper than computing up to a minute again. A node that has died breaks its links, and gets no grace.
     */
    private long graceMillis() {
        return opening.iterationMillis() >= GRACE_MILLIS ? GRACE_MILLIS : 0;
    }

    /** The driver itself was held up, so the nodes' silence means nothing. */
    void forgiveSilence(long now) {
        nodes.values().forEach(node -> node.heardAt = now);
        progressAt = now;
    }

    private void lose(Node node, String reason, long now) {
        blames.put(node.worker.id(), node.worker.id());
        fail(Failure.of(Kind.CLUSTER, node.worker.name() + " " + reason), now);
    }

    private void fail(Failure cause, long now) {
        if (failure.isEmpty()) {
            failedAt = now;
        }
        // Broken links follow from every other kind of failure, and their reports may well arrive first.
        if (failure.isEmpty() || (failure.get().kind() == Kind.CLUSTER && cause.kind() != Kind.CLUSTER)) {
            failure = Optional.of(cause);
        }
    }

    void act(long now, List<Command> commands) {
        if (failure.isPresent()) {
            return;
        }
        commit(now).ifPresent(commands::add);
        if (divergedAt.isPresent()) {
            return;
        }
        boolean idle = pace.granted() == pace.finished();
        if (pace.advance(supply.fed(), now)) {
            progressAt = idle ? now : progressAt;
            commands.add(steer());
        }
        supply.replenish(number(), pace.granted(), pace.lastNeeded(opening.iterationMillis(), now), now)
                .ifPresent(commands::add);
    }

    private Command steer() {
        return new Command.Steer(number(), new Grant(pace.granted(), pace.uncommitted(), supply.spools()));
    }

    /** Versions are committed in order, one at a time, once every node has saved its share and told its losses. */
    private Optional<Command> commit(long now) {
        OptionalLong next = nextToCommit();
        if (committingSince.isPresent() || next.isEmpty()) {
            return Optional.empty();
        }
        long version = next.getAsLong();
        if (pace.finished() < version
                || !saved.containsKey(version)
                || saved.get(version).size() < nodes.size()) {
            return Optional.empty();
        }
        List<Loss> history = List.copyOf(losses.headMap(version, true).values());
        if (opening.computesLoss() && history.size() != version - Math.max(0, pace.committed())) {
            fail(
                    Failure.of(
                            Kind.UNEXPECTED, "The loss of an iteration up to %d was never reported".formatted(version)),
                    now);
            return Optional.empty();
        }
        committingSince = OptionalLong.of(now);
        return Optional.of(new Command.Commit(
                number(),
                pace.committed(),
                version,
                saved.get(version).values().stream()
                        .flatMap(share -> share.part().stream())
                        .toList(),
                history));
    }

    private OptionalLong nextToCommit() {
        return pace.uncommitted().stream()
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

    /** When most nodes seem to fail at once, it is the driver's own gateway that was out of touch. */
    private List<Worker> culprits() {
        Set<String> culprits = Suspects.culprits(blames);
        return culprits.size() > Math.max(1, nodes.size() / 2)
                ? List.of()
                : culprits.stream().map(id -> nodes.get(id).worker).toList();
    }

    void endSoon() {
        pace.endSoon();
    }

    void endForNow() {
        pace.endForNow();
    }

    boolean isOver() {
        return pace.isOver();
    }

    private boolean isWaitingForSpool() {
        return pace.finished() >= supply.fed() && pace.finished() < pace.end();
    }

    /** It takes a scan of the source, which may be long, and fails by itself if a node does. */
    private boolean isValidating() {
        return committingSince.isPresent() && goal.validates(nextToCommit().orElse(0));
    }

    boolean isRestoring() {
        return opening.restoring().isPresent();
    }

    boolean hasProgressed() {
        return pace.committed() > opening.from();
    }

    int size() {
        return nodes.size();
    }

    long number() {
        return opening.epoch();
    }

    long committed() {
        return pace.committed();
    }

    List<Spool> spools() {
        return supply.spools();
    }

    /** How long until the goal, if the speed is known. */
    OptionalLong millisLeft(long now) {
        long left = goal.deadline() == Goal.NONE ? Goal.NONE : Math.max(0, goal.deadline() - now);
        if (goal.version() != Goal.NONE && pace.iterationMillis() > 0) {
            return OptionalLong.of((long) Math.min(left, (goal.version() - pace.finished()) * pace.iterationMillis()));
        }
        return left == Goal.NONE ? OptionalLong.empty() : OptionalLong.of(left);
    }

    Status status(long now) {
        Optional<String> activity = Optional.empty();
        Optional<String> stall = failure.map(Failure::message);
        if (isWaitingForSpool()) {
            activity = Optional.of("sampling the source");
            stall = stall.or(() -> supply.trouble().map(reason -> "Cannot sample the source: " + reason));
        } else if (isValidating()) {
            activity = Optional.of("scoring the held-out rows");
        } else if (now - progressAt
                > Math.max(
                        NOTICEABLE_MILLIS, 3 * Math.min(iterationMillis(), SLOWDOWN_MAX * opening.iterationMillis()))) {
            stall = stall.or(() -> Optional.of(waitingFor()));
        }
        if (isRestoring()) {
            stall = stall.or(() ->
                    Optional.of("Version %d has lost files, and is being computed again".formatted(goal.version())));
        }
        return new Status(
                pace.finished() < 0 ? OptionalLong.empty() : OptionalLong.of(pace.finished()),
                lastLoss,
                pace.iterationMillis() > 0 ? OptionalDouble.of(pace.iterationMillis()) : OptionalDouble.empty(),
                millisLeft(now),
                nodes.size(),
                activity,
                stall);
    }

    private long iterationMillis() {
        return Math.max((long) pace.iterationMillis(), opening.iterationMillis());
    }

    private String waitingFor() {
        if (pace.granted() > pace.finished()) {
            Node slowest = nodes.values().stream()
                    .filter(node -> node.finished == pace.finished())
                    .findFirst()
                    .orElseThrow();
            return "Waiting for %s to finish iteration %d".formatted(slowest.worker.name(), pace.finished() + 1);
        }
        long version = nextToCommit().orElse(pace.granted());
        return nodes.values().stream()
                .filter(node -> !saved.getOrDefault(version, new TreeMap<>()).containsKey(node.worker.id()))
                .findFirst()
                .map(node -> "Waiting for %s to save version %d".formatted(node.worker.name(), version))
                .orElse("Waiting for the catalog to commit version " + version);
    }
}
