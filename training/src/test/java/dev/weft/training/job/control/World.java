package dev.weft.training.job.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Evidence;
import dev.weft.cluster.health.Judge;
import dev.weft.cluster.health.Verdict;
import dev.weft.executor.WorkCounters;
import dev.weft.training.input.Spool;
import dev.weft.training.job.protocol.Grant;
import dev.weft.training.job.protocol.NodeFailure;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.version.IterationLoss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Plays the cluster for a {@link JobStateMachine}, on a clock of its own, and checks each command as it obeys it. */
final class World {
    private record Timer(long at, long order, Runnable action) {}

    record Commit(long version, long at) {}

    final List<NodeProcessId> alive = new ArrayList<>();
    final Set<NodeProcessId> frozen = new HashSet<>();
    /** What the judge has found by other evidence than the job's. */
    final Map<NodeProcessId, Ailment> ailments = new HashMap<>();
    /** The nodes that the planner has no use for. */
    final Set<NodeProcessId> spares = new HashSet<>();
    /** The nodes that save a version at once, however long the others take. */
    final Set<NodeProcessId> quickSavers = new HashSet<>();

    Runnable afterEachEvent = () -> {};
    final List<IterationLoss> writtenLosses = new ArrayList<>();
    final List<String> doubted = new ArrayList<>();
    final Set<String> accused = new HashSet<>();
    final List<Long> looks = new ArrayList<>();
    final List<Commit> commits = new ArrayList<>();
    long iterationMillis = 10;
    /** How much longer than the others the iteration that makes version 0 takes, which no plan foresees. */
    long initializationMillis;

    boolean reportsArithmetic = true;
    long scanMillis = 50;
    long commitMillis = 20;
    long openMillis = 5;

    /** The version whose check of held-out rows ends only when it is skipped. */
    long endlessCheck = JobGoal.NONE;

    /** From the committed version to the first at which training may stop early. */
    LongUnaryOperator earliestStop = _ -> JobGoal.NONE;
    /** How long the nodes take to save a version, and for how much of that time its bytes move. */
    long saveMillis;

    long saveMovesMillis;
    Optional<DriverEvent.Watched> watched = Optional.empty();
    long spoolIterations = 100_000;
    /** The lost version that attempts compute again. */
    OptionalLong restoring = OptionalLong.empty();
    /** Gives the answer that takes the place of a command's work, if it is to fail. */
    Function<DriverCommand, Optional<DriverEvent>> failure = _ -> Optional.empty();

    long bytesPerNode = 1000;
    boolean loseNextCommitsAnswer;

    long now;
    long iteration;
    long attempt;
    int layoutsKept;
    boolean unjudged;
    boolean samplingCancelled;
    long millisWithoutGrant;
    List<NodeProcessId> crew = List.of();
    Optional<DriverCommand.End> end = Optional.empty();

    private final Judge judge = new Judge();
    private final Map<String, String> accusations = new HashMap<>();
    private JobStateMachine jobStateMachine;
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::at).thenComparingLong(Timer::order));
    private Optional<DriverCommand.Commit> checked = Optional.empty();
    private long timersSet;
    private Grant grant;
    private boolean computing;
    private long idleSince;
    private OptionalLong savingSince = OptionalLong.empty();

    World(int nodes, JobGoal goal) {
        this(nodes, new JobStateMachine(goal, false));
    }

    World(int nodes, JobStateMachine jobStateMachine) {
        this.jobStateMachine = jobStateMachine;
        IntStream.range(0, nodes).forEach(node -> alive.add(new NodeProcessId("n" + node, "first", "node " + node)));
        tick();
    }

    void tell(DriverEvent event) {
        jobStateMachine.handle(event, now).forEach(this::obey);
        afterEachEvent.run();
    }

    /** Another gateway takes the job over. The nodes go on until it tells them otherwise. */
    void changeLeader(JobGoal goal) {
        jobStateMachine = new JobStateMachine(goal, true);
    }

    JobStatus status() {
        return jobStateMachine.status(now);
    }

    long committed() {
        return commits.isEmpty() ? -1 : commits.getLast().version;
    }

    List<Long> versions() {
        return commits.stream().map(Commit::version).toList();
    }

    void runFor(long millis) {
        long until = now + millis;
        runUntil(() -> now >= until);
    }

    void runToTheEnd() {
        runUntil(() -> end.isPresent());
    }

    void runUntil(BooleanSupplier done) {
        long limit = now + 3_600_000;
        while (!done.getAsBoolean()) {
            Timer timer = timers.remove();
            now = timer.at;
            assertThat(now).as("an hour's wait").isLessThan(limit);
            timer.action.run();
        }
    }

    void breakLink(NodeProcessId reporter, NodeProcessId blamed) {
        NodeFailure failure = new NodeFailure(NodeFailure.Kind.CLUSTER, "link broke", Optional.of(blamed.id()));
        tell(report(reporter, List.of(), List.of(), Optional.of(failure)));
    }

    private void tick() {
        tell(new DriverEvent.Tick(List.copyOf(alive), verdicts()));
        watched.ifPresent(this::tell);
        crew.stream().filter(this::isWell).forEach(node -> tell(report(node, List.of(), List.of(), Optional.empty())));
        after(100, this::tick);
    }

    private Map<String, Verdict> verdicts() {
        judge.track(alive.stream().map(NodeProcessId::id).collect(Collectors.toSet()));
        Evidence evidence = new Evidence(List.of(), Map.of(), Map.copyOf(accusations));
        accused.addAll(accusations.keySet());
        accusations.clear();
        alive.forEach(node -> judge.heard(node.id(), node.boot(), evidence));
        judge.tick(Duration.ofMillis(100));
        Map<String, Verdict> verdicts = new HashMap<>(judge.verdicts());
        ailments.forEach((node, ailment) ->
                verdicts.put(node.id(), judge.verdict(node.id()).with(ailment)));
        return verdicts;
    }

    private void obey(DriverCommand command) {
        boolean releasesNodes = command instanceof DriverCommand.Close && !crew.isEmpty();
        if (end.isPresent() && !releasesNodes) {
            assertThat(command)
                    .as("commands after the end")
                    .isInstanceOfAny(DriverCommand.End.class, DriverCommand.EndUnjudged.class);
        }
        Optional<DriverEvent> answer = failure.apply(command);
        if (answer.isPresent()) {
            after(5, () -> tell(answer.get()));
            return;
        }
        switch (command) {
            // The first opening is asked for before a test can say how long it takes.
            case DriverCommand.Open open -> after(0, () -> after(openMillis, () -> open(open)));
            case DriverCommand.SendGrant sendGrant -> inAttempt(1, () -> permit(sendGrant.grant()));
            case DriverCommand.Sample sample ->
                after(
                        scanMillis,
                        () -> tell(new DriverEvent.Fed(
                                sample.attempt(), new Spool(sample.from(), sample.from() + spoolIterations, null))));
            case DriverCommand.Commit commit when commit.version() == endlessCheck -> checked = Optional.of(commit);
            case DriverCommand.Commit commit -> after(commitMillis, () -> commit(commit));
            case DriverCommand.SkipChecks _ -> after(commitMillis, () -> commit(checked.orElseThrow()));
            case DriverCommand.WriteLosses(long number, var losses) -> {
                writtenLosses.addAll(losses);
                after(commitMillis, () -> tell(new DriverEvent.LossesWritten(number)));
            }
            case DriverCommand.Reconsider(long number, var trusted) -> reconsider(number, trusted);
            case DriverCommand.KeepLayout _ -> layoutsKept++;
            case DriverCommand.Close _ -> crew = List.of();
            case DriverCommand.End ending -> {
                if (ending.error().isPresent() || end.isPresent()) {
                    assertThat(crew).as("nodes after a failure").isEmpty();
                }
                end = Optional.of(ending);
            }
            case DriverCommand.ReleaseSpools(long before) -> assertThat(before).isLessThanOrEqualTo(committed() + 1);
            case DriverCommand.EndUnjudged(var error) -> {
                assertThat(crew).as("nodes that have nothing to score").isEmpty();
                end = Optional.of(new DriverCommand.End(error));
                unjudged = true;
            }
            case DriverCommand.Doubt(var node) -> doubted.add(node);
            case DriverCommand.Accuse(var node, var deed) -> accusations.put(node, deed);
            case DriverCommand.CancelSampling _ -> samplingCancelled = true;
            case DriverCommand.DiscardSpools _ -> {}
        }
    }

    private void reconsider(long number, List<NodeProcessId> trusted) {
        looks.add(now);
        if (!spares.containsAll(
                        trusted.stream().filter(node -> !crew.contains(node)).toList())
                || spares.isEmpty()) {
            boolean leaves = !trusted.containsAll(crew);
            after(5, () -> tell(new DriverEvent.LayoutOutdated(number, "the nodes have changed", leaves)));
        }
    }

    private void open(DriverCommand.Open open) {
        if (open.trusted().isEmpty() || alive.isEmpty()) {
            tell(new DriverEvent.NotOpened("nobody is up"));
            return;
        }
        crew = open.trusted().stream().filter(node -> !spares.contains(node)).toList();
        iteration = committed();
        grant = new Grant(iteration, List.of(), List.of());
        computing = false;
        savingSince = OptionalLong.empty();
        idleSince = now;
        tell(new DriverEvent.Opened(new OpenedAttempt(
                ++attempt,
                committed(),
                restoring,
                crew,
                bytesPerNode,
                iterationMillis,
                0,
                true,
                earliestStop.applyAsLong(committed()))));
    }

    private void permit(Grant next) {
        assertThat(next.keep())
                .as("versions named too late")
                .allMatch(version -> version > grant.upTo() || grant.keep().contains(version));
        grant = next;
        compute();
    }

    private void compute() {
        if (computing || iteration == grant.upTo() || !crew.stream().allMatch(this::isWell)) {
            return;
        }
        assertThat(iteration < 0 || grant.spools().stream().anyMatch(spool -> spool.covers(iteration + 1)))
                .as("fed")
                .isTrue();
        millisWithoutGrant += now - idleSince;
        computing = true;
        inAttempt(iterationMillis + (iteration < 0 ? initializationMillis : 0), () -> {
            iteration++;
            computing = false;
            idleSince = now;
            List<IterationLoss> losses =
                    iteration == 0 ? List.of() : List.of(new IterationLoss(iteration, iteration, 0));
            boolean kept = grant.keep().contains(iteration);
            if (kept && saveMillis > 0) {
                saveSlowly(iteration);
            }
            for (NodeProcessId node : crew.stream().filter(this::isWell).toList()) {
                List<ProgressReport.Saved> saved = kept && (saveMillis == 0 || quickSavers.contains(node))
                        ? List.of(new ProgressReport.Saved(iteration, Optional.empty(), 0))
                        : List.of();
                DriverEvent report =
                        report(node, node.equals(crew.getFirst()) ? losses : List.of(), saved, Optional.empty());
                // The report comes twice, as after a lost acknowledgement.
                after(1, () -> tell(report));
                after(2, () -> tell(report));
            }
            compute();
        });
    }

    private void saveSlowly(long version) {
        savingSince = OptionalLong.of(now);
        var share = new ProgressReport.Saved(version, Optional.empty(), saveMillis);
        inAttempt(saveMillis, () -> {
            savingSince = OptionalLong.empty();
            crew.stream()
                    .filter(node -> isWell(node) && !quickSavers.contains(node))
                    .forEach(node -> tell(report(node, List.of(), List.of(share), Optional.empty())));
        });
    }

    private void commit(DriverCommand.Commit commit) {
        if (commit.attempt() != attempt || end.isPresent()) {
            tell(new DriverEvent.NotCommitted(commit.attempt(), "fenced"));
            return;
        }
        assertThat(commit.parent()).isEqualTo(committed());
        assertThat(Stream.concat(writtenLosses.stream(), commit.losses().stream())
                        .map(IterationLoss::iteration)
                        .toList())
                .as("each iteration once")
                .isEqualTo(LongStream.rangeClosed(Math.max(0, commit.parent()) + 1, commit.version())
                        .boxed()
                        .toList());
        commits.add(new Commit(commit.version(), now));
        tell(
                loseNextCommitsAnswer
                        ? new DriverEvent.NotCommitted(attempt, "no answer")
                        : new DriverEvent.Committed(attempt, commit.version(), earliestStop.applyAsLong(committed())));
        loseNextCommitsAnswer = false;
    }

    private DriverEvent report(
            NodeProcessId node,
            List<IterationLoss> losses,
            List<ProgressReport.Saved> saved,
            Optional<NodeFailure> failure) {
        // A node's reports are in order, so one that only keeps in touch must not overtake one with news.
        long finished = saved.isEmpty() && losses.isEmpty() && node.equals(crew.getFirst()) ? -1 : iteration;
        return new DriverEvent.Reported(new ProgressReport(
                new RunId(1, attempt),
                node.id(),
                finished,
                losses,
                saved,
                savingSince.stream()
                        .filter(_ -> !quickSavers.contains(node))
                        .map(since -> Math.max(0, now - since - saveMovesMillis))
                        .findFirst(),
                failure,
                Optional.empty(),
                new WorkCounters(
                        0, 0, reportsArithmetic && computing && crew.stream().allMatch(this::isWell) ? now : 0, 0)));
    }

    private boolean isWell(NodeProcessId node) {
        return alive.contains(node) && !frozen.contains(node);
    }

    private void inAttempt(long delay, Runnable action) {
        long started = attempt;
        after(delay, () -> {
            if (attempt == started && !crew.isEmpty()) {
                action.run();
            }
        });
    }

    private void after(long delay, Runnable action) {
        timers.add(new Timer(now + delay, timersSet++, action));
    }
}
