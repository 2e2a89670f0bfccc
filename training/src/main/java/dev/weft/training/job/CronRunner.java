package dev.weft.training.job;

import com.google.common.base.Ascii;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.input.SuspectFailure;
import dev.weft.training.job.control.Diagnosis;
import dev.weft.training.job.records.FencedException;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.records.TrainingSchedule;
import dev.weft.training.model.ModelRef;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Starts the runs that schedules ask for, while this gateway leads. Each time that comes has a thread of its own, since
 * starting a run may take a scan of its source. Nothing here needs to be remembered: see {@link TrainingSchedule}.
 */
public final class CronRunner implements AutoCloseable {
    private static final Logger LOG = Logger.get(CronRunner.class);
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration RETRY_PAUSE_MAX = Duration.ofSeconds(8);
    private static final Duration CLOCK_CHECK_GAP = Duration.ofSeconds(5);

    /** A run that is so late says why, and brings that up to date as often. */
    private static final Duration NOTICEABLY_LATE = Duration.ofSeconds(5);

    /** An error can quote any amount of text, and a reason must fit in the catalog. */
    private static final int REASON_LENGTH_MAX = 1_000;

    private final ClusterNode cluster;
    private final TrainingService trainingService;
    private final UnaryOperator<Transaction.Builder> quota;
    private final Map<String, Firing> firingByModel = new ConcurrentHashMap<>();
    private final BackgroundLoop loop;
    private Deadline nextClockCheck = Deadline.after(CLOCK_CHECK_GAP);

    /**
     * Starts the runner. The gateway must already be able to run a model's query.
     *
     * @param quota throws if the catalog has no room for a job
     */
    public CronRunner(ClusterNode cluster, TrainingService trainingService, UnaryOperator<Transaction.Builder> quota) {
        this.quota = quota;
        this.cluster = cluster;
        this.trainingService = trainingService;
        this.loop = BackgroundLoop.start("job-schedules", () -> TICK, this::tick);
    }

    private void tick() {
        firingByModel.values().removeIf(firing -> !firing.thread.isAlive());
        List<TrainingSchedule> all = cluster.catalog().isLeader()
                ? TrainingSchedule.all(cluster.catalog().latest())
                : List.of();
        Map<String, TrainingSchedule> byModel =
                all.stream().collect(Collectors.toMap(TrainingSchedule::model, Function.identity()));
        firingByModel.forEach((model, firing) -> {
            if (!byModel.containsKey(model) || !byModel.get(model).isSameOrderAs(firing.schedule)) {
                firingByModel.remove(model).thread.interrupt();
            }
        });
        for (TrainingSchedule schedule : all) {
            if (!cluster.catalog().now().isBefore(schedule.due())) {
                firingByModel.computeIfAbsent(schedule.model(), _ -> new Firing(schedule).start());
            }
        }
        firingByModel.forEach((model, firing) -> firing.explainDelay(byModel.get(model)));
        if (!all.isEmpty() && nextClockCheck.passed()) {
            nextClockCheck = Deadline.after(CLOCK_CHECK_GAP);
            followCorrectedClock(cluster.catalog().latest());
        }
    }

    private void followCorrectedClock(Snapshot snapshot) {
        try {
            for (TrainingSchedule schedule : TrainingSchedule.all(snapshot)) {
                schedule.broughtBack(snapshot, cluster.catalog().now()).ifPresent(cluster.catalog()::commit);
            }
        } catch (ClusterException _) {
            // The next check tries again.
        }
    }

    /** The work on one time of one schedule, which ends when that has a job or a reason why it has none. */
    private final class Firing {
        private final TrainingSchedule schedule;
        private final Thread thread =
                Thread.ofPlatform().daemon().name("job-schedule").unstarted(this::run);
        private Deadline nextExplanation = Deadline.after(NOTICEABLY_LATE);
        private volatile String lateBecause = "The model is being checked, or the rows of its source are being counted";
        private int suspectFailures;

        Firing(TrainingSchedule schedule) {
            this.schedule = schedule;
        }

        Firing start() {
            thread.start();
            return this;
        }

        private void run() {
            try {
                for (long millis = TICK.toMillis();
                        !tryToFire();
                        millis = Math.min(2 * millis, RETRY_PAUSE_MAX.toMillis())) {
                    Thread.sleep(millis);
                }
            } catch (InterruptedException _) {
                // The schedule is gone, or is another gateway's now.
            } catch (ClusterException | FencedException e) {
                // Whether or not that took effect, the catalog will say at the next tick.
                LOG.debug("The schedule of model '%s' must wait: %s", schedule.model(), e.getMessage());
            }
        }

        /** Returns whether the time has been dealt with. */
        private boolean tryToFire() throws InterruptedException {
            Optional<String> refusal = Optional.of("Its interval was over before the cluster could start it");
            Optional<TrainRequest> order = schedule.orderAt(cluster.catalog().now());
            if (!schedule.standsIn(cluster.catalog().latest())) {
                return true;
            }
            boolean allWereUp = cluster.membership().areAllAlive();
            try {
                if (order.isPresent()) {
                    trainingService.submit(
                            ModelRef.toAnyNamed(schedule.model()),
                            order.get(),
                            transaction -> quota.apply(schedule.started(
                                    transaction, cluster.catalog().now())));
                    LOG.info("Model '%s' starts its run of %s", schedule.model(), schedule.due());
                    return true;
                }
            } catch (RuntimeException | StackOverflowError | LinkageError | AssertionError e) {
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                Diagnosis diagnosis = Diagnosis.of(e);
                lateBecause = Ascii.truncate(diagnosis.reason(), REASON_LENGTH_MAX, "...");
                refusal = Optional.of(lateBecause).filter(_ -> isRefusal(e, diagnosis, allWereUp));
            }
            refusal.ifPresent(this::skip);
            return refusal.isPresent();
        }

        private boolean isRefusal(Throwable failure, Diagnosis diagnosis, boolean allWereUp) {
            if (failure instanceof SuspectFailure && diagnosis.outlook() == Diagnosis.Outlook.SUSPECT) {
                return allWereUp
                        && cluster.membership().areAllAlive()
                        && ++suspectFailures >= Diagnosis.RECURRENCES_MAX;
            }
            return diagnosis.outlook() != Diagnosis.Outlook.PASSING;
        }

        private void skip(String reason) {
            cluster.catalog()
                    .update(snapshot ->
                            schedule.skipped(snapshot, reason, cluster.catalog().now()));
            LOG.warn("Model '%s' skips its run of %s: %s", schedule.model(), schedule.due(), reason);
        }

        void explainDelay(TrainingSchedule recorded) {
            String reason = lateBecause;
            if (!nextExplanation.passed() || recorded.lateBecause().equals(Optional.of(reason))) {
                return;
            }
            nextExplanation = Deadline.after(NOTICEABLY_LATE);
            try {
                cluster.catalog().update(snapshot -> schedule.delayed(snapshot, reason));
                LOG.info("Model '%s' cannot start its run of %s yet: %s", schedule.model(), schedule.due(), reason);
            } catch (ClusterException | FencedException _) {
                // The run has started meanwhile, or else there is no catalog in which to say why not.
            }
        }
    }

    @Override
    public void close() {
        loop.close();
        firingByModel.values().forEach(firing -> firing.thread.interrupt());
    }
}
