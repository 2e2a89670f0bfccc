package dev.weft.training.job.driver;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.store.Store;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.layout.AttemptTimes;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.layout.NodeProfile;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.JobDrawings;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.search.SearchDriver;
import dev.weft.training.scoring.Validator;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Keeps a driver for every active job while this gateway leads. Leadership is only a hint: should two gateways drive a
 * job for a moment, attempts keep them apart.
 */
public final class Drivers implements AutoCloseable {
    private static final Logger LOG = Logger.get(Drivers.class);
    private static final long TICK_MILLIS = 100;
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Endpoint<Void, Statuses> STATUS = new Endpoint<>("job.status", Void.class, Statuses.class);

    private static final Endpoint<Long, Profiles> PROFILES = new Endpoint<>("job.profiles", Long.class, Profiles.class);
    private static final Endpoint<Long, Times> TIMES = new Endpoint<>("job.iterations", Long.class, Times.class);
    private static final Endpoint<Long, SamplingTally> SAMPLED =
            new Endpoint<>("job.sampled", Long.class, SamplingTally.class);
    private static final Duration TIMES_TIMEOUT = Duration.ofSeconds(10);
    private static final int RETIRED_MAX = 16;

    record Statuses(Map<Long, JobStatus> byJob) {}

    record Profiles(List<NodeProfile> nodes) {}

    record Times(List<AttemptTimes> times) {}

    /** What is kept of a job that this gateway drove. */
    private record Measured(List<NodeProfile> profiles, List<AttemptTimes> times, SamplingTally sampled) {
        static Measured of(Driver driver) {
            return new Measured(driver.profiles(), driver.iterationTimes(), driver.sampled());
        }
    }

    private final ClusterNode cluster;
    private final Store store;
    private final Feeds feeds;
    private final Validator validator;
    private final ClusterPlanner clusterPlanner;
    private final Map<Long, Driver> drivers = new ConcurrentHashMap<>();
    private final Map<Long, SearchDriver> searches = new ConcurrentHashMap<>();
    private final Cache<Long, Measured> retired =
            CacheBuilder.newBuilder().maximumSize(RETIRED_MAX).build();
    private final Semaphore changes = new Semaphore(0);
    private final Registration listening;
    private final Thread ticker;

    public Drivers(ClusterNode cluster, Store store, Feeds feeds, Validator validator, ClusterPlanner clusterPlanner) {
        this.validator = validator;
        this.cluster = cluster;
        this.store = store;
        this.feeds = feeds;
        this.clusterPlanner = clusterPlanner;
        cluster.rpc().handle(JobCalls.REPORT, this::hear);
        cluster.rpc().handle(STATUS, _ -> localStatuses());
        cluster.rpc().handle(PROFILES, job -> new Profiles(measured(job).profiles));
        cluster.rpc().handle(TIMES, job -> new Times(measured(job).times));
        cluster.rpc().handle(SAMPLED, job -> measured(job).sampled);
        listening = cluster.catalog().onChange(_ -> changes.release());
        ticker = Thread.ofPlatform().name("job-drivers").daemon().start(this::tickForever);
    }

    /** Asks the leading gateway how its jobs are doing. If it cannot be asked, that is why they are stalled. */
    public LongFunction<JobStatus> statuses() {
        Optional<Member> leader = cluster.membership().leader();
        if (leader.isEmpty()) {
            return _ -> JobStatus.stalled("The gateways have no leader: a majority of them must be up and in touch");
        }
        try {
            Statuses statuses = cluster.rpc().call(leader.get(), STATUS, null, STATUS_TIMEOUT);
            return job -> statuses.byJob.getOrDefault(job, JobStatus.busy("starting"));
        } catch (RpcException e) {
            return _ -> JobStatus.stalled("The gateway that drives the job does not answer. " + e.getMessage());
        }
    }

    public List<NodeProfile> profiles(long job) {
        return cluster.membership()
                .leader()
                .map(leader -> cluster.rpc().call(leader, PROFILES, job, STATUS_TIMEOUT).nodes)
                .orElse(List.of());
    }

    public List<AttemptTimes> iterationTimes(long job) {
        return cluster.membership()
                .leader()
                .map(leader -> cluster.rpc().call(leader, TIMES, job, TIMES_TIMEOUT).times)
                .orElse(List.of());
    }

    public SamplingTally sampled(long job) {
        return cluster.membership()
                .leader()
                .map(leader -> cluster.rpc().call(leader, SAMPLED, job, STATUS_TIMEOUT))
                .orElse(SamplingTally.NONE);
    }

    private Measured measured(long job) {
        Driver driver = drivers.get(job);
        return driver != null
                ? Measured.of(driver)
                : retired.asMap().getOrDefault(job, new Measured(List.of(), List.of(), SamplingTally.NONE));
    }

    private Statuses localStatuses() {
        Map<Long, JobStatus> statuses = new HashMap<>();
        drivers.forEach((job, driver) -> statuses.put(job, driver.status()));
        searches.forEach((job, search) -> statuses.put(job, search.status(statuses)));
        return new Statuses(statuses);
    }

    private boolean hear(ProgressReport report) {
        Driver driver = drivers.get(report.run().job());
        return driver != null && driver.hear(report);
    }

    private void tickForever() {
        try {
            while (true) {
                changes.tryAcquire(TICK_MILLIS, TimeUnit.MILLISECONDS);
                changes.drainPermits();
                try {
                    tick();
                } catch (OutOfMemoryError e) {
                    // This ends the node.
                    throw e;
                } catch (RuntimeException | Error e) {
                    LOG.error(e, "The drivers failed, and start afresh");
                    drivers.values().forEach(Driver::close);
                }
            }
        } catch (InterruptedException _) {
            drivers.values().forEach(Driver::close);
            searches.values().forEach(SearchDriver::close);
        }
    }

    private void tick() {
        List<Job> active = cluster.catalog().isLeader()
                ? Jobs.withTrials(cluster.catalog().latest()).stream()
                        .filter(Job::isActive)
                        .toList()
                : List.of();
        drivers.forEach((id, driver) -> {
            if (driver.isClosed() || active.stream().noneMatch(job -> job.id() == id)) {
                retired.put(id, Measured.of(driver));
                drivers.remove(id).close();
            }
        });
        driveSearches(active);
        boolean handoverIsNear = cluster.succession().isNear();
        if (!active.isEmpty()) {
            driveJobs(active, handoverIsNear);
        }
        if (handoverIsNear && drivers.values().stream().allMatch(Driver::isAtRest)) {
            cluster.succession().workIsSaved();
        }
    }

    private void driveJobs(List<Job> active, boolean handoverIsNear) {
        DriverEvent tick = new DriverEvent.Tick(clusterPlanner.workers(), clusterPlanner.verdicts());
        for (Job job : active.stream().filter(each -> each.search().isEmpty()).toList()) {
            Driver driver = drivers.computeIfAbsent(job.id(), _ -> driverOf(job));
            if (job.stopping()) {
                driver.handle(new DriverEvent.StopRequested());
            }
            driver.handle(new DriverEvent.Handover(handoverIsNear));
            driver.handle(tick);
            driver.watchActivity();
        }
    }

    private void driveSearches(List<Job> active) {
        searches.forEach((id, search) -> {
            if (active.stream().noneMatch(job -> job.id() == id)) {
                searches.remove(id);
                search.close();
            }
        });
        active.stream()
                .filter(job -> job.search().isPresent())
                .forEach(job -> searches.computeIfAbsent(
                        job.id(), _ -> new SearchDriver(cluster, store, feeds, validator, clusterPlanner, job)));
    }

    private Driver driverOf(Job job) {
        return job.trial()
                .filter(_ -> job.trainsTrial())
                .map(trial -> searches.get(trial.search()))
                .map(search -> new Driver(cluster, store, search::feedOf, search.validator(), clusterPlanner, job))
                .orElseGet(() -> {
                    var drawings = new JobDrawings(cluster.catalog(), job);
                    return new Driver(
                            cluster,
                            store,
                            spec -> feeds.open(spec, drawings),
                            validator.keepingIn(drawings),
                            clusterPlanner,
                            job);
                });
    }

    @Override
    public void close() {
        listening.close();
        ticker.interrupt();
    }
}
