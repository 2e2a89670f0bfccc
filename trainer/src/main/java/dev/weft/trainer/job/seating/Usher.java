package dev.weft.trainer.job.seating;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.planner.Plan;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.Workload;
import dev.weft.trainer.job.ledger.Job;
import dev.weft.trainer.job.steering.Worker;
import dev.weft.trainer.model.Model;
import io.airlift.log.Logger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * Decides which nodes a job uses, and with what shares, from epoch to epoch. It only advises; the driver acts. Before it
 * asks for a new epoch it has laid that out, so that the nodes need not stand idle while it plans. Times are in
 * milliseconds.
 */
public final class Usher {
    private static final Logger LOG = Logger.get(Usher.class);

    public sealed interface Advice {}

    /** The same nodes take other shares, between two iterations. The sitting assumes that they do. */
    public record Shift(Plan plan, String reason) implements Advice {}

    /** It takes a commit and a new epoch. */
    public record Reseat(String reason) implements Advice {}

    private final ClusterNode cluster;
    private final Layouts layouts;
    private final Job job;
    private final Speeds speeds;
    private final Evictions evictions = new Evictions();

    public Usher(ClusterNode cluster, Layouts layouts, Job job) {
        this.cluster = cluster;
        this.layouts = layouts;
        this.job = job;
        this.speeds = new Speeds(cluster);
    }

    /** @throws ClusterException if the nodes that are up, and the memory that other jobs leave, will not do */
    public Sitting seat(Model model, List<Worker> trusted, List<Worker> suspects, Optional<Sitting> previous) {
        Seating seating = previous.filter(sitting -> sitting.model.equals(model))
                .flatMap(sitting -> sitting.successorAmong(trusted))
                .orElseGet(() -> layouts.seat(job, model, trusted, suspects, speedsFor(model)));
        var balancer = new Balancer(
                model.program(), Layouts.geometryOf(model, job.terms().nodes()));
        return new Sitting(model, balancer, seating, trusted);
    }

    /** Were every node to do nothing but multiply. Empty if the job is too small to have them measured. */
    public OptionalDouble shortestIterationMillis(Model model) {
        double flops = speeds.total(speedsFor(model));
        return flops == 0 ? OptionalDouble.empty() : OptionalDouble.of(1e3 * iterationFlops(model) / flops);
    }

    /** Follows the speeds of the nodes that are seated. */
    public Optional<Advice> review(Sitting sitting, double secondsLeft, long now) {
        if (sitting.isEnding() || !sitting.balancer.isDue(now)) {
            return Optional.empty();
        }
        return sitting.observations
                .forecast()
                .flatMap(forecast -> evictLaggards(sitting, secondsLeft, now)
                        .or(() -> rebalance(sitting, forecast, secondsLeft, now)));
    }

    /** Looks at the nodes that are not seated: newcomers, and laggards that may have recovered. */
    public Optional<Reseat> reconsider(Sitting sitting, List<Worker> trusted, double secondsLeft, long now) {
        if (sitting.isEnding()) {
            return Optional.empty();
        }
        speeds.measureAgain(laggardsDue(sitting, trusted, speedsFor(sitting.model), now));
        Optional<Seating> larger =
                layouts.larger(job, sitting.model, sitting.seating(), trusted, speedsFor(sitting.model), secondsLeft);
        larger.ifPresentOrElse(next -> sitting.giveWayTo(next, trusted), () -> sitting.keepDespite(trusted));
        return larger.map(_ -> new Reseat("more nodes are up"));
    }

    /** Keeps what the links have cost, for the next job. */
    public void calibrate(Sitting sitting) {
        try {
            Calibration.learn(cluster.catalog().latest(), sitting.seating().costs(), sitting.profiles())
                    .ifPresent(cluster.catalog()::commit);
        } catch (ClusterException e) {
            LOG.debug("The links' cost was not recorded: %s", e.getMessage());
        }
    }

    private Optional<Advice> evictLaggards(Sitting sitting, double secondsLeft, long now) {
        Map<String, Double> lasting = sitting.observations.lastingSpeeds();
        Seating present = sitting.seating();
        if (2 * lasting.size() <= present.workers().size()) {
            return Optional.empty();
        }
        speeds.learn(lasting);
        List<String> laggards = laggardsDue(sitting, present.workers(), lasting, now);
        if (laggards.isEmpty() || !present.repaysAnEpoch(secondsLeft) || !evictions.record(laggards, now)) {
            return Optional.empty();
        }
        List<Worker> offered = sitting.considered();
        return layouts.seatTheAble(job, sitting.model, offered, speedsFor(sitting.model))
                .filter(next -> !next.workers().containsAll(present.workers()))
                .map(next -> {
                    sitting.giveWayTo(next, offered);
                    return new Reseat("a node is far slower than the rest");
                });
    }

    private Optional<Advice> rebalance(Sitting sitting, List<Machine> forecast, double secondsLeft, long now) {
        Seating present = sitting.seating();
        return sitting.balancer
                .propose(present, forecast, layouts.bytesFree(job, present.workers()), secondsLeft, now)
                .map(proposal -> {
                    if (proposal.live()) {
                        sitting.observations.retiled(proposal.seating());
                        return new Shift(proposal.seating().plan(), proposal.reason());
                    }
                    sitting.giveWayTo(proposal.seating(), sitting.considered());
                    return new Reseat(proposal.reason());
                });
    }

    private List<String> laggardsDue(Sitting sitting, List<Worker> workers, Map<String, Double> shown, long now) {
        List<Worker> able = Layouts.withoutLaggards(job, sitting.model, workers, shown);
        return workers.stream()
                .filter(worker -> !able.contains(worker))
                .map(Worker::id)
                .filter(node -> evictions.isDue(node, now))
                .toList();
    }

    private Map<String, Double> speedsFor(Model model) {
        return speeds.of(iterationFlops(model));
    }

    private static double iterationFlops(Model model) {
        return Workload.of(model.program()).flops();
    }
}
