package dev.weft.trainer.job.steering;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.trainer.exec.Exertion;
import dev.weft.trainer.feed.Spool;
import dev.weft.trainer.job.protocol.Failure;
import dev.weft.trainer.job.protocol.Grant;
import dev.weft.trainer.job.protocol.Report;
import dev.weft.trainer.job.protocol.RunId;
import dev.weft.trainer.version.Loss;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Plays the cluster for a {@link Steering}, on a clock of its own, and checks each command as it obeys it. */
final class World {
    private static final long SPOOL_ITERATIONS = 100_000;

    private record Timer(long at, long order, Runnable action) {}

    record Commit(long version, long at) {}

    final List<Worker> alive = new ArrayList<>();
    final Set<Worker> frozen = new HashSet<>();
    final Set<Worker> cold = new HashSet<>();
    /** Those that the planner has no use for. */
    final Set<Worker> spares = new HashSet<>();

    final List<Long> looks = new ArrayList<>();
    final List<Commit> commits = new ArrayList<>();
    long iterationMillis = 10;
    long commitMillis = 20;
    long bytesPerNode = 1000;
    boolean loseNextCommitsAnswer;

    long now;
    long iteration;
    long epoch;
    long millisWithoutGrant;
    List<Worker> crew = List.of();
    Optional<Command.End> end = Optional.empty();

    private final Steering steering;
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::at).thenComparingLong(Timer::order));
    private long timersSet;
    private Grant grant;
    private boolean computing;
    private long idleSince;

    World(int nodes, Goal goal) {
        steering = new Steering(goal, false);
        IntStream.range(0, nodes).forEach(node -> alive.add(new Worker("n" + node, "first", "node " + node)));
        tick();
    }

    void tell(Event event) {
        steering.handle(event, now).forEach(this::obey);
    }

    Status status() {
        return steering.status(now);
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

    void breakLink(Worker reporter, Worker blamed) {
        Failure failure = new Failure(Failure.Kind.CLUSTER, "link broke", Optional.of(blamed.id()));
        tell(report(reporter, List.of(), List.of(), Optional.of(failure)));
    }

    private void tick() {
        tell(new Event.Tick(List.copyOf(alive), Set.copyOf(cold)));
        crew.stream().filter(this::isWell).forEach(node -> tell(report(node, List.of(), List.of(), Optional.empty())));
        after(100, this::tick);
    }

    private void obey(Command command) {
        assertThat(end).as("commands after the end").isEmpty();
        switch (command) {
            case Command.Open open -> after(5, () -> open(open));
            case Command.Steer steer -> inEpoch(1, () -> permit(steer.grant()));
            case Command.Sample sample ->
                after(
                        50,
                        () -> tell(new Event.Fed(
                                sample.epoch(), new Spool(sample.from(), sample.from() + SPOOL_ITERATIONS, null))));
            case Command.Commit commit -> after(commitMillis, () -> commit(commit));
            case Command.Reconsider(long number, var trusted) -> reconsider(number, trusted);
            case Command.Close _ -> crew = List.of();
            case Command.End ending -> end = Optional.of(ending);
            case Command.ReleaseSpools(long before) -> assertThat(before).isLessThanOrEqualTo(committed() + 1);
            case Command.DiscardSpools _ -> {}
        }
    }

    private void reconsider(long number, List<Worker> trusted) {
        looks.add(now);
        if (!spares.containsAll(
                        trusted.stream().filter(node -> !crew.contains(node)).toList())
                || spares.isEmpty()) {
            after(5, () -> tell(new Event.LayoutOutdated(number, "more nodes are up")));
        }
    }

    private void open(Command.Open open) {
        if (open.trusted().isEmpty()) {
            tell(new Event.NotOpened("nobody is up"));
            return;
        }
        crew = open.trusted().stream().filter(node -> !spares.contains(node)).toList();
        iteration = committed();
        grant = new Grant(iteration, List.of(), List.of());
        computing = false;
        idleSince = now;
        tell(new Event.Opened(
                new Opening(++epoch, committed(), OptionalLong.empty(), crew, bytesPerNode, iterationMillis, true)));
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
        inEpoch(iterationMillis, () -> {
            iteration++;
            computing = false;
            idleSince = now;
            List<Loss> losses = iteration == 0 ? List.of() : List.of(new Loss(iteration, 1, 0));
            List<Report.Saved> saved = grant.keep().contains(iteration)
                    ? List.of(new Report.Saved(iteration, Optional.empty(), 0))
                    : List.of();
            for (Worker node : crew.stream().filter(this::isWell).toList()) {
                Event report = report(node, node.equals(crew.getFirst()) ? losses : List.of(), saved, Optional.empty());
                // Twice, as after a lost acknowledgement.
                after(1, () -> tell(report));
                after(2, () -> tell(report));
            }
            compute();
        });
    }

    private void commit(Command.Commit commit) {
        if (commit.epoch() != epoch || end.isPresent()) {
            tell(new Event.NotCommitted(commit.epoch(), "fenced"));
            return;
        }
        assertThat(commit.parent()).isEqualTo(committed());
        assertThat(commit.losses().stream().map(Loss::iteration).toList())
                .as("each iteration once")
                .isEqualTo(LongStream.rangeClosed(Math.max(0, commit.parent()) + 1, commit.version())
                        .boxed()
                        .toList());
        commits.add(new Commit(commit.version(), now));
        tell(
                loseNextCommitsAnswer
                        ? new Event.NotCommitted(epoch, "no answer")
                        : new Event.Committed(epoch, commit.version()));
        loseNextCommitsAnswer = false;
    }

    private Event report(Worker node, List<Loss> losses, List<Report.Saved> saved, Optional<Failure> failure) {
        // A node's reports are in order, so one that only keeps in touch must not overtake one with news.
        long finished = saved.isEmpty() && losses.isEmpty() && node.equals(crew.getFirst()) ? -1 : iteration;
        return new Event.Reported(new Report(
                new RunId(1, epoch), node.id(), finished, losses, saved, failure, Optional.empty(), Exertion.NONE));
    }

    private boolean isWell(Worker node) {
        return alive.contains(node) && !frozen.contains(node);
    }

    private void inEpoch(long delay, Runnable action) {
        long started = epoch;
        after(delay, () -> {
            if (epoch == started && !crew.isEmpty()) {
                action.run();
            }
        });
    }

    private void after(long delay, Runnable action) {
        timers.add(new Timer(now + delay, timersSet++, action));
    }
}
