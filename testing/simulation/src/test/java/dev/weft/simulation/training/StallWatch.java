package dev.weft.simulation.training;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.simulation.training.world.Boot;
import dev.weft.simulation.training.world.Server;
import dev.weft.simulation.training.world.World;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.version.Versions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;

/** Asks the leading gateway about its jobs, and checks that one which stands still says why. */
final class StallWatch {
    private static final Duration LOOK_GAP = Duration.ofSeconds(2);
    private static final int SILENT_LOOKS_MAX = 15;

    /** Where a job was seen to stand. If the same is seen again, nothing has happened. */
    private record Position(
            Boot leader, Job job, long iteration, long committed, String activity, long written, int scanned) {}

    private final World world;
    private final Map<Position, Integer> silentLooks = new HashMap<>();

    StallWatch(World world) {
        this.world = world;
    }

    void start() {
        world.scheduler.spawn(world.ether, () -> {
            while (true) {
                world.scheduler.pass(LOOK_GAP);
                for (Server gateway : world.gateways()) {
                    Boot boot = gateway.boot;
                    if (gateway.isReady() && gateway.isAwake()) {
                        world.scheduler.spawn(boot.life, () -> look(boot));
                    }
                }
            }
        });
    }

    private void look(Boot gateway) {
        if (!gateway.catalog().isLeader()) {
            return;
        }
        LongFunction<JobStatus> statuses = gateway.training.statuses();
        Snapshot snapshot = gateway.catalog().latest();
        for (Job job : Jobs.all(snapshot).stream().filter(Job::isActive).toList()) {
            JobStatus status = statuses.apply(job.id());
            var position = new Position(
                    gateway,
                    job,
                    status.iteration().orElse(-1),
                    job.recipe()
                            .map(recipe -> Versions.latestNumber(snapshot, recipe.model()))
                            .orElse(-1L),
                    status.activity().orElse(""),
                    job.search().isPresent() ? world.signsOfWriting : 0,
                    world.signsOfScanning.count(gateway.store));
            if (status.stalledBecause().isPresent()) {
                world.count("explained stall");
                silentLooks.remove(position);
            } else {
                world.check(
                        silentLooks.merge(position, 1, Integer::sum) <= SILENT_LOOKS_MAX,
                        "Job %d stands still, and does not say why: %s",
                        job.id(),
                        status);
            }
        }
    }
}
