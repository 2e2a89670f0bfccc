package dev.weft.bench.estate;

import static dev.weft.bench.analysts.Report.print;
import static dev.weft.bench.estate.Gateways.persist;

import dev.weft.bench.analysts.Client;
import dev.weft.bench.analysts.Outcome;
import dev.weft.bench.analysts.Outcome.Verdict;
import dev.weft.bench.analysts.Question.Kind;
import dev.weft.bench.analysts.Report;
import dev.weft.bench.estate.Meters.Use;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One night on prepared tables: a plain pass, the job beside its load, the audit, and the report. */
final class Run {
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(15);
    private static final Duration NODES_EVERY = Duration.ofSeconds(2);

    /** How long the analysts would go on after the clock, if the job did not end. */
    private static final int OVERTIME_SECONDS = 3600;

    /** The steady rate is that of the best stretch of this share of the clock, which is long enough to have its commits. */
    private static final double STRETCH = 1 / 12.0;

    private static final int FAILURES_PRINTED = 40;

    private final Estate options;
    private final Gateways gateways;
    private final Client client;
    private final Records records;
    private final Meters meters;
    private final Absences absences;
    private final Shipping shipping;
    private final long batch;
    private final long startNanos = System.nanoTime();
    private final Map<String, Object> figures = new LinkedHashMap<>();

    Run(Estate options, Gateways gateways, Client client) {
        this.options = options;
        this.gateways = gateways;
        this.client = client;
        records = new Records(options.records);
        meters = new Meters(client);
        absences = new Absences(client, records);
        shipping = new Shipping(Filling.year(client), Filling.days(client));
        String definition = client.rows("SHOW CREATE MODEL " + Job.MODEL).toString();
        Matcher batchSize = Pattern.compile("batch_size = (\\d+)").matcher(definition);
        if (!batchSize.find()) {
            throw new IllegalStateException("The model has no batch_size: " + definition);
        }
        batch = Long.parseLong(batchSize.group(1));
    }

    Map<String, Object> figures() {
        return figures;
    }

    /** Returns whether all answers were right, all writes kept, and the result published. Speeds are only reported. */
    boolean run() throws InterruptedException {
        print("seed %d; the records are in %s", options.seed, records.folder());
        Load.settle(gateways);
        shipping.adoptEarlierWrites(client);
        Use beforePass = meters.read();
        double pass = persist("The pass", this::timePass);
        Use ofPass = meters.read().minus(beforePass);
        print("one pass over the source's columns: %.1f s", pass);
        use("pass", ofPass);

        try (var load = new Load(gateways, shipping, records, options.clients, options.seed)) {
            print("warming up for %d s", options.warmUp);
            load.ask(options.rate, options.warmUp, () -> false);
            Job job = trainBeside(load);
            load.drain();
            Load.settle(gateways);
            int lostWrites = shipping.audit(client);
            double loadedRate = batch * Job.bestRate(job.iterationSeconds(), STRETCH * options.seconds);
            Report all = load.since(startNanos);
            Report timed = load.since(job.startNanos());
            timed.print("beside the job");
            printFailures(all);
            report(job, pass, loadedRate, timed, all, lostWrites);
            if (options.alone > 0 && job.committedIterations() > 0) {
                double aloneRate = trainAlone(loadedRate);
                figures.put("rows_per_second_alone", aloneRate);
                print("%nalone: %.0f rows a second, and %.0f at best beside the load", aloneRate, loadedRate);
                report(job, pass, Math.max(aloneRate, loadedRate), timed, all, lostWrites);
            }
            return all.count(Verdict.WRONG) == 0 && lostWrites == 0 && isPublished(job);
        }
    }

    private double timePass() {
        try (Sql sql = gateways.connect()) {
            print("%s reading the source's columns once", Records.time(System.nanoTime()));
            long start = System.nanoTime();
            List<List<Object>> rows = sql.rows(Year.PASS);
            double seconds = (System.nanoTime() - start) / 1e9;
            if (!shipping.isWholePass(rows)) {
                throw new IllegalStateException("WRONG: " + Year.PASS + " gave " + rows);
            }
            return seconds;
        }
    }

    private Job trainBeside(Load load) throws InterruptedException {
        var job = new AtomicReference<Job>();
        BooleanSupplier isOver = () -> job.get() instanceof Job started && started.hasEnded();
        Use before = meters.read();
        Thread analysts = Thread.ofPlatform()
                .daemon()
                .start(() -> load.ask(options.rate, options.seconds + OVERTIME_SECONDS, isOver));
        Job started = new Job(client, records, "INTERVAL '%d' SECOND".formatted(options.seconds), true);
        job.set(started);
        print("%s TRAIN was sent", Records.time(started.startNanos()));
        if (options.corrections > 0) {
            Thread.ofPlatform().daemon().start(() -> load.correct(options.corrections, options.seed, isOver));
        }
        ScheduledExecutorService watchers =
                Executors.newScheduledThreadPool(4, Thread.ofPlatform().daemon().factory());
        every(watchers, NODES_EVERY, absences::look);
        every(watchers, PROGRESS_EVERY, () -> printProgress(started, load, before));
        every(watchers, PROGRESS_EVERY, started::saveIterations);
        every(watchers, PROGRESS_EVERY, () -> {
            if ((Long) started.value("committed_version").orElse(0L) > 0) {
                load.readTheModelFromNowOn();
            }
        });
        started.follow(() -> {
            print("the first iteration ended %.1f s after TRAIN", started.secondsToFirstIteration());
            use("until_first_iteration", meters.read().minus(before));
        });
        watchers.shutdown();
        print(
                "%s the job has ended after %.0f s: %s",
                Records.time(System.nanoTime()), started.elapsed(), started.phase());
        use("night", meters.read().minus(before));
        analysts.join();
        watch(started::saveIterations);
        for (String table : List.of(Job.MODEL + ".history", Job.MODEL + ".versions", "system.nodes")) {
            watch(() -> {
                Sql.Result result = client.run("SELECT * FROM " + table);
                records.add(table, result.columns(), result.rows());
            });
        }
        return started;
    }

    /** A further job, with no load and no publication. The steady rate is that of its better half. */
    private double trainAlone(double loadedRate) {
        long iterations = Math.max(4, Math.round(options.alone * loadedRate / batch));
        print(
                "%n%s training %d more iterations alone; cause no faults now",
                Records.time(System.nanoTime()), iterations);
        Job job = new Job(client, records, iterations + " ITERATIONS", false);
        ScheduledExecutorService watchers =
                Executors.newScheduledThreadPool(1, Thread.ofPlatform().daemon().factory());
        every(watchers, PROGRESS_EVERY, () -> print("alone %4.0f s: %s", job.elapsed(), job.phase()));
        job.follow(() -> print("the first iteration ended %.1f s after TRAIN", job.secondsToFirstIteration()));
        watchers.shutdown();
        watch(job::saveIterations);
        return job.committedIterations() > 0 ? batch * Job.bestRate(job.iterationSeconds(), options.alone / 2.0) : 0;
    }

    private void printProgress(Job job, Load load, Use before) {
        Use use = meters.read().minus(before);
        Report report = load.since(job.startNanos());
        print(
                "%s %4.0f s: %s; %.1f GB read, %.1f from disks; %d answers, %d wrong, %d failed, %d awaited; lookups' p99 %.0f ms",
                Records.time(System.nanoTime()),
                job.elapsed(),
                job.phase(),
                use.bytes() / 1e9,
                use.diskBytes() / 1e9,
                report.outcomes().size(),
                report.count(Verdict.WRONG),
                report.failed().size(),
                load.waiting(),
                1000 * report.p99(Kind.LOOKUP));
    }

    private void printFailures(Report report) {
        List<List<Object>> lines = new ArrayList<>();
        for (Outcome outcome : report.failed()) {
            Instant due = Records.time(outcome.dueNanos());
            Outcome.Failure failure = outcome.failure().orElseThrow();
            lines.add(List.of(
                    due,
                    outcome.question().shape(),
                    absences.during(due, due.plusSeconds((long) failure.seconds())),
                    failure.message()));
        }
        records.add("failures", List.of("due", "shape", "nodes", "error"), lines);
        lines.stream().limit(FAILURES_PRINTED).forEach(line -> print("failed: %s %s, with %s: %.200s", line.toArray()));
    }

    private void report(Job job, double pass, double steadyRate, Report timed, Report all, int lostWrites) {
        long committed = batch * job.committedIterations();
        long published = isPublished(job) ? committed : 0;
        double share = published / (steadyRate * job.elapsed());
        print("%n%-58s %14s  %s", "estate", "", "target");
        print("%-58s %13.1f%%  85%%", "published rows, over the steady rate times the clock", 100 * share);
        print("%-58s %14.2f  1.5", "TRAIN to the first iteration, over one pass", job.secondsToFirstIteration() / pass);
        print("%-58s %11.0f ms  100 ms", "lookups' p99, with bursts", 1000 * timed.p99(Kind.LOOKUP));
        print(
                "%-58s %14s  none, or failed by a fault without notice",
                "wrong answers, lost or mangled writes, failed statements",
                "%d, %d, %d"
                        .formatted(
                                all.count(Verdict.WRONG),
                                lostWrites,
                                all.failed().size()));
        print(
                "%,d rows in %.0f s: %.0f a second, and %.0f steady; first iteration %.1f s, one pass %.1f s; held-out loss %s",
                committed,
                job.elapsed(),
                committed / job.elapsed(),
                steadyRate,
                job.secondsToFirstIteration(),
                pass,
                job.value("holdout_loss").orElse("unknown"));
        if (!isPublished(job)) {
            print("NOT PUBLISHED: %s", job.value("not_published_because").orElse(job.phase()));
        }
        figures.put("workers", meters.workers());
        figures.put("seed", options.seed);
        figures.put("batch", batch);
        figures.put("seconds", job.elapsed());
        figures.put("published_rows", published);
        figures.put("share_of_steady", share);
        figures.put("samples_per_second_whole", committed / job.elapsed());
        figures.put("samples_per_second_steady", steadyRate);
        figures.put("pass_seconds", pass);
        figures.put("first_iteration_seconds", job.secondsToFirstIteration());
        job.value("holdout_loss").ifPresent(loss -> figures.put("judged_loss", loss));
        for (Kind kind : Kind.values()) {
            figures.put(Report.words(kind) + "_p99_seconds", timed.p99(kind));
        }
        figures.put("wrong_answers", all.count(Verdict.WRONG));
        figures.put("lost_writes", lostWrites);
        figures.put("failed_statements", all.failed().size());
    }

    private void use(String span, Use use) {
        print(
                "%s: the workers read %.2f GB, %.2f of them from disks, in %.0f core-seconds",
                span.replace('_', ' '), use.bytes() / 1e9, use.diskBytes() / 1e9, use.coreSeconds());
        figures.put(span + "_bytes_read", use.bytes());
        figures.put(span + "_disk_bytes_read", use.diskBytes());
    }

    private static boolean isPublished(Job job) {
        return job.value("published").orElse(false).equals(true);
    }

    private static void every(ScheduledExecutorService watchers, Duration period, Runnable look) {
        var _ = watchers.scheduleAtFixedRate(
                () -> watch(look), period.toMillis(), period.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** A look that fails ends neither the run nor the later looks. */
    private static void watch(Runnable look) {
        try {
            look.run();
        } catch (RuntimeException e) {
            print("%s a look at the cluster failed: %s", Records.time(System.nanoTime()), e);
        }
    }
}
