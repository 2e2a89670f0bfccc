package dev.weft.trainer.job;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Loop;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.trainer.job.ledger.Fenced;
import dev.weft.trainer.job.ledger.Order;
import dev.weft.trainer.job.ledger.Schedule;
import dev.weft.trainer.model.ModelRef;
import io.airlift.log.Logger;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Starts the runs that schedules ask for, while this gateway leads. It remembers nothing: see {@link Schedule}. */
public final class Scheduler implements AutoCloseable {
    private static final Logger LOG = Logger.get(Scheduler.class);
    private static final Duration TICK = Duration.ofMillis(250);

    private final Catalog catalog;
    private final Training training;
    private final Loop loop;

    /** Start it once the gateway can run a model's query. */
    public Scheduler(Catalog catalog, Training training) {
        this.catalog = catalog;
        this.training = training;
        this.loop = Loop.start("job-schedules", () -> TICK, this::tick);
    }

    private void tick() {
        if (!catalog.isLeader()) {
            return;
        }
        for (Schedule schedule : Schedule.all(catalog.latest())) {
            try {
                if (!Instant.now().isBefore(schedule.due())) {
                    fire(schedule, Instant.now());
                }
            } catch (ClusterException | Fenced e) {
                // Whether or not that took effect, the catalog will say at the next tick.
                LOG.debug("The schedule of model '%s' must wait: %s", schedule.model(), e.getMessage());
            }
        }
    }

    private void fire(Schedule schedule, Instant now) {
        Optional<Order> order = schedule.orderAt(now);
        if (order.isEmpty()) {
            skip(schedule, "Its interval was over before the cluster could start it", now);
            return;
        }
        try {
            training.submit(
                    ModelRef.toAnyNamed(schedule.model()),
                    order.get(),
                    transaction -> schedule.started(transaction, now));
            LOG.info("Model '%s' starts its run of %s", schedule.model(), schedule.due());
        } catch (RuntimeException e) {
            if (Throwables.getCausalChain(e).stream().anyMatch(Scheduler::mayPass)) {
                throw new ClusterException(e.getMessage(), e);
            }
            skip(schedule, String.valueOf(e.getMessage()), now);
        }
    }

    private static boolean mayPass(Throwable failure) {
        return failure instanceof ClusterException || failure instanceof Fenced;
    }

    private void skip(Schedule schedule, String reason, Instant now) {
        catalog.update(snapshot -> schedule.skipped(snapshot, reason, now));
        LOG.warn("Model '%s' skips its run of %s: %s", schedule.model(), schedule.due(), reason);
    }

    @Override
    public void close() {
        loop.close();
    }
}
