package dev.weft.training.job;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.job.records.FencedException;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.records.TrainingSchedule;
import dev.weft.training.model.ModelRef;
import io.airlift.log.Logger;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Starts the runs that schedules ask for, while this gateway leads. It remembers nothing: see {@link TrainingSchedule}. */
public final class CronRunner implements AutoCloseable {
    private static final Logger LOG = Logger.get(CronRunner.class);
    private static final Duration TICK = Duration.ofMillis(250);

    private final Catalog catalog;
    private final TrainingService trainingService;
    private final UnaryOperator<Transaction.Builder> quota;
    private final BackgroundLoop loop;

    /**
     * Starts the runner. The gateway must already be able to run a model's query.
     *
     * @param quota throws if the catalog has no room for a job
     */
    public CronRunner(Catalog catalog, TrainingService trainingService, UnaryOperator<Transaction.Builder> quota) {
        this.catalog = catalog;
        this.trainingService = trainingService;
        this.quota = quota;
        this.loop = BackgroundLoop.start("job-schedules", () -> TICK, this::tick);
    }

    private void tick() {
        if (!catalog.isLeader()) {
            return;
        }
        for (TrainingSchedule schedule : TrainingSchedule.all(catalog.latest())) {
            try {
                if (!Instant.now().isBefore(schedule.due())) {
                    fire(schedule, Instant.now());
                }
            } catch (ClusterException | FencedException e) {
                // Whether or not that took effect, the catalog will say at the next tick.
                LOG.debug("The schedule of model '%s' must wait: %s", schedule.model(), e.getMessage());
            }
        }
    }

    private void fire(TrainingSchedule schedule, Instant now) {
        Optional<TrainRequest> order = schedule.orderAt(now);
        if (order.isEmpty()) {
            skip(schedule, "Its interval was over before the cluster could start it", now);
            return;
        }
        try {
            trainingService.submit(
                    ModelRef.toAnyNamed(schedule.model()),
                    order.get(),
                    transaction -> quota.apply(schedule.started(transaction, now)));
            LOG.info("Model '%s' starts its run of %s", schedule.model(), schedule.due());
        } catch (RuntimeException e) {
            if (Throwables.getCausalChain(e).stream().anyMatch(CronRunner::mayPass)) {
                throw new ClusterException(e.getMessage(), e);
            }
            skip(schedule, String.valueOf(e.getMessage()), now);
        }
    }

    private static boolean mayPass(Throwable failure) {
        return failure instanceof ClusterException || failure instanceof FencedException;
    }

    private void skip(TrainingSchedule schedule, String reason, Instant now) {
        catalog.update(snapshot -> schedule.skipped(snapshot, reason, now));
        LOG.warn("Model '%s' skips its run of %s: %s", schedule.model(), schedule.due(), reason);
    }

    @Override
    public void close() {
        loop.close();
    }
}
