package dev.weft.bench.estate;

import static dev.weft.bench.analysts.Report.print;
import static dev.weft.bench.estate.Gateways.persist;

import dev.weft.bench.analysts.Client;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** One job of the model, which is watched through any gateway, as a nightly one has no client that waits for it. */
final class Job {
    static final String MODEL = "damage";

    private static final Duration POLL = Duration.ofSeconds(1);
    private static final String COLUMNS =
            "state, activity, stalled_because, error, start_version, iteration, committed_version, attempt, nodes, loss, holdout_loss, published, not_published_because, ended_at";

    private final Client client;
    private final Records records;
    private final String id;
    private final long startNanos;
    private final Set<List<Object>> savedIterations = new HashSet<>();
    private long lastSavedIteration;
    private long lastSavedAttempt;
    private volatile Sql.Result row;
    private volatile double secondsToFirstIteration = Double.NaN;
    private volatile double seconds = Double.NaN;

    /** Starts it. A statement that failed may have started it all the same. */
    Job(Client client, Records records, String goal, boolean publish) {
        this.client = client;
        this.records = records;
        String active = "SELECT job_id FROM system.jobs WHERE model = '%s' AND ended_at IS NULL".formatted(MODEL);
        if (!persist("A look at the jobs", () -> client.rows(active)).isEmpty()) {
            throw new IllegalStateException("The model is being trained; send STOP TRAINING " + MODEL);
        }
        startNanos = System.nanoTime();
        id = persist("TRAIN", () -> {
            List<List<Object>> started = client.rows(active);
            if (!started.isEmpty()) {
                return started.getFirst().getFirst().toString();
            }
            Sql.Result result = client.run(
                    "TRAIN MODEL %s FOR %s WITH (wait = false, publish = %s)".formatted(MODEL, goal, publish));
            return result.rows()
                    .getFirst()
                    .get(result.columns().indexOf("job_id"))
                    .toString();
        });
        row = persist("A look at the job", this::look);
    }

    /**
     * The most iterations a second over any stretch of at least some seconds, or over all if they are shorter.
     *
     * @param iterations the seconds of each, in order
     */
    static double bestRate(double[] iterations, double stretch) {
        double best = 0;
        double sum = 0;
        for (int first = 0, last = 0; last < iterations.length; last++) {
            sum += iterations[last];
            while (sum - iterations[first] >= stretch) {
                sum -= iterations[first++];
            }
            if (sum >= stretch) {
                best = Math.max(best, (last - first + 1) / sum);
            }
        }
        return best > 0 ? best : iterations.length / sum;
    }

    /** Returns when it has ended, and runs an action as soon as the first iteration is seen. */
    void follow(Runnable atFirstIteration) {
        while (!hasEnded()) {
            LockSupport.parkNanos(POLL.toNanos());
            try {
                Sql.Result before = row;
                Sql.Result now = look();
                if (now.rows().isEmpty() || now.equals(before)) {
                    continue;
                }
                row = now;
                records.add(
                        "jobs",
                        prefixed(List.of("time", "job_id"), now.columns()),
                        List.of(prefixed(List.of(Instant.now(), id), now.rows().getFirst())));
            } catch (Sql.Failure e) {
                print("%s the job could not be seen: %s", Instant.now(), e.getMessage());
            }
            if (Double.isNaN(secondsToFirstIteration) && number("iteration") > number("start_version")) {
                secondsToFirstIteration = elapsed();
                atFirstIteration.run();
            }
            if (value("ended_at").isPresent()) {
                seconds = elapsed();
            }
        }
    }

    boolean hasEnded() {
        return !Double.isNaN(seconds);
    }

    long startNanos() {
        return startNanos;
    }

    /** From the statement until the job's end was seen, or until now. */
    double elapsed() {
        return hasEnded() ? seconds : (System.nanoTime() - startNanos) / 1e9;
    }

    double secondsToFirstIteration() {
        return secondsToFirstIteration;
    }

    long committedIterations() {
        return number("committed_version") - number("start_version");
    }

    /** A column of its row in {@code system.jobs}. */
    Optional<Object> value(String column) {
        Sql.Result latest = row;
        return latest.rows().stream()
                .findFirst()
                .map(values -> values.get(latest.columns().indexOf(column)));
    }

    String phase() {
        String doing = Stream.of("error", "stalled_because", "activity")
                .flatMap(column -> value(column).stream())
                .findFirst()
                .orElse("iterating")
                .toString();
        return "%s (%s), attempt %d on %d nodes, iteration %d, committed %d, loss %.4f, held out %.4f"
                .formatted(
                        value("state").orElse("unknown"),
                        doing,
                        number("attempt"),
                        number("nodes"),
                        number("iteration"),
                        number("committed_version"),
                        (Double) value("loss").orElse(Double.NaN),
                        (Double) value("holdout_loss").orElse(Double.NaN));
    }

    /** The seconds of each committed iteration. */
    double[] iterationSeconds() {
        String sql =
                "SELECT seconds FROM %s.history WHERE iteration > %d AND iteration <= %d AND seconds IS NOT NULL ORDER BY iteration"
                        .formatted(MODEL, number("start_version"), number("committed_version"));
        return persist("Reading the history", () -> client.rows(sql)).stream()
                .mapToDouble(each -> (Double) each.getFirst())
                .toArray();
    }

    /** Records the rows of {@code system.iterations} that are new, since that table forgets old ones. Nodes report the last few at different times. */
    synchronized void saveIterations() {
        Sql.Result result = client.run(
                "SELECT * FROM system.iterations WHERE job_id = %s AND (attempt > %d OR attempt = %2$d AND iteration > %d) ORDER BY attempt, iteration"
                        .formatted(id, lastSavedAttempt, lastSavedIteration - 3));
        List<List<Object>> fresh = new ArrayList<>();
        for (List<Object> each : result.rows()) {
            lastSavedAttempt = (Long) each.get(result.columns().indexOf("attempt"));
            lastSavedIteration = (Long) each.get(result.columns().indexOf("iteration"));
            if (savedIterations.add(List.of(
                    lastSavedAttempt,
                    lastSavedIteration,
                    each.get(result.columns().indexOf("node"))))) {
                fresh.add(each);
            }
        }
        records.add("iterations", result.columns(), fresh);
    }

    private long number(String column) {
        return (Long) value(column).orElse(0L);
    }

    private Sql.Result look() {
        return client.run("SELECT %s FROM system.jobs WHERE job_id = %s".formatted(COLUMNS, id));
    }

    private static <T> List<T> prefixed(List<? extends T> first, List<? extends T> rest) {
        List<T> all = new ArrayList<>(first);
        all.addAll(rest);
        return all;
    }
}
