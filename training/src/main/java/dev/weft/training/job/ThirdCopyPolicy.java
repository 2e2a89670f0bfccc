package dev.weft.training.job;

import com.google.common.collect.Comparators;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Decides when a model is due for a third copy, by how long it has had work that no safe version holds. It goes by the
 * versions and a monotonic clock, so neither the pattern of jobs nor the time of day can put a copy off. Only at its
 * first look does it count the wait so far from the versions' times, so that restarts cannot put one off either.
 */
final class ThirdCopyPolicy {
    /**
     * The wait is this many times as long as the last copying took. Even if a job stood still while its model was
     * copied, it would lose only one part in this many.
     */
    private static final int WAIT_PER_COPYING_TIME = 100;

    private static final int DELAYS_MAX = 6;

    /**
     * A model's work that has only two copies.
     *
     * @param safeVersion the last version with three copies, or -1
     * @param sinceNanos when a later version was first seen
     * @param rested when the latest version will have been the latest for the whole delay
     */
    private record Exposure(long safeVersion, long sinceNanos, long latestVersion, Deadline rested) {}

    /** @param version empty for whichever is the latest when the copying begins */
    record Due(Model model, OptionalLong version) {}

    private final Clock clock;
    private final InstantSource timeOfDay;
    private final Duration delay;
    private final Map<String, Duration> waits = new HashMap<>();
    private Map<String, Exposure> exposures = Map.of();
    private Map<Due, Deadline> lastingDeadlines = Map.of();
    private boolean hasLooked;

    /** @param delay the wait for a model that is at rest, or quickly copied */
    ThirdCopyPolicy(Clock clock, InstantSource timeOfDay, Duration delay) {
        this.clock = clock;
        this.timeOfDay = timeOfDay;
        this.delay = delay;
    }

    /** Takes a look, and returns what is due: the latest versions first. */
    List<Due> due(Snapshot snapshot) {
        List<Due> due = Stream.concat(
                        dueForTheLatest(snapshot).stream().map(model -> new Due(model, OptionalLong.empty())),
                        dueAmongTheLasting(snapshot).stream())
                .toList();
        hasLooked = true;
        return due;
    }

    /**
     * Finds the jobs' last versions and the tagged ones that are due, newest first. Such a version is due once it has
     * been kept for the whole delay.
     */
    private List<Due> dueAmongTheLasting(Snapshot snapshot) {
        Map<Due, Deadline> seen = new LinkedHashMap<>();
        for (Model model : Models.all(snapshot)) {
            for (Version version : Versions.lasting(snapshot, model).reversed()) {
                if (!version.isSafe()) {
                    Due due = new Due(model, OptionalLong.of(version.number()));
                    seen.put(due, lastingDeadlines.getOrDefault(due, restOf(version)));
                }
            }
        }
        lastingDeadlines = seen;
        return seen.keySet().stream().filter(due -> seen.get(due).passed()).toList();
    }

    private List<Model> dueForTheLatest(Snapshot snapshot) {
        List<Model> models = Models.all(snapshot);
        Map<String, Exposure> seen = new HashMap<>();
        List<Model> due = new ArrayList<>();
        for (Model model : models) {
            List<Version> versions = Versions.all(snapshot, model);
            if (versions.isEmpty() || versions.getLast().isSafe()) {
                continue;
            }
            Exposure exposure = follow(exposures.get(model.id()), model, versions);
            seen.put(model.id(), exposure);
            boolean atRest =
                    exposure.rested.passed() && Jobs.activeOn(snapshot, model).isEmpty();
            if (atRest
                    || clock.nanos() - exposure.sinceNanos
                            >= waits.getOrDefault(model.id(), delay).toNanos()) {
                due.add(model);
            }
        }
        exposures = seen;
        waits.keySet().retainAll(models.stream().map(Model::id).toList());
        return due;
    }

    void copied(Model model, Duration took) {
        Duration wait = Comparators.max(delay, took.multipliedBy(WAIT_PER_COPYING_TIME));
        waits.put(model.id(), Comparators.min(wait, delay.multipliedBy(DELAYS_MAX)));
    }

    private Exposure follow(Exposure before, Model model, List<Version> versions) {
        Optional<Version> lastSafe =
                versions.reversed().stream().filter(Version::isSafe).findFirst();
        long safe = lastSafe.map(Version::number).orElse(-1L);
        // The first version that lacked a third copy may not be kept any more, but it came no earlier than this.
        Instant exposed = lastSafe.map(Version::committedAt).orElse(model.createdAt());
        Version latest = versions.getLast();
        return new Exposure(
                safe,
                before == null || before.safeVersion < safe
                        ? clock.nanos() - unseenWait(exposed).toNanos()
                        : before.sinceNanos,
                latest.number(),
                before == null || before.latestVersion != latest.number() ? restOf(latest) : before.rested);
    }

    private Deadline restOf(Version version) {
        return Deadline.after(delay.minus(unseenWait(version.committedAt())), clock);
    }

    /** How much of the delay had passed before this process first looked. What it finds later has only just come. */
    private Duration unseenWait(Instant since) {
        Duration age = hasLooked ? Duration.ZERO : Duration.between(since, timeOfDay.instant());
        return age.isNegative() ? Duration.ZERO : Comparators.min(age, delay);
    }
}
