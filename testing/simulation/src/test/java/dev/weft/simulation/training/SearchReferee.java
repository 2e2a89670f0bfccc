package dev.weft.simulation.training;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.simulation.training.world.ToyValidator;
import dev.weft.simulation.training.world.World;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks how a search ends: it keeps its best trial, and publishes that only if it beats what the model had. */
final class SearchReferee {
    private final World world;
    private final Referee referee;
    private final Map<Long, Version> bestBySearch = new HashMap<>();
    private final Map<Long, Long> stoppedAt = new HashMap<>();

    SearchReferee(World world, Referee referee) {
        this.world = world;
        this.referee = referee;
    }

    void committed(Job trial, Version version) {
        if (version.heldOutLoss().isPresent()) {
            bestBySearch.merge(
                    trial.trial().orElseThrow().search(),
                    version,
                    BinaryOperator.minBy(Comparator.comparingDouble(SearchReferee::lossOf)));
        }
    }

    void running(Job job) {
        if (job.stopping()) {
            stoppedAt.putIfAbsent(job.id(), world.now());
        }
    }

    private static float lossOf(Version version) {
        return version.heldOutLoss().orElseThrow();
    }

    /** A search fails only for a file that is really gone. Without failing, it gives a trial up only if it is stopped during a fault. */
    private boolean mayEndWithNothing(Job job, Job.Ending ending) {
        Optional<Version> best = Optional.ofNullable(bestBySearch.get(job.id()));
        if (ending.error().isPresent()) {
            String error = ending.error().get();
            return referee.namesDestroyedFile(error)
                    || (error.startsWith("The best trial is lost")
                            && best.filter(referee::isDestroyed).isPresent());
        }
        return best.isEmpty()
                ? job.stopping() || job.terms().deadline().isPresent()
                : job.stopping()
                        && !world.isWell()
                        && ending.unpublishedBecause().orElseThrow().contains("was the best");
    }

    /** A stop alone is no reason to leave the best trial unjudged. It takes a long scan or a fault as well. */
    private boolean mayGoUnjudged(Job job, Snapshot before, List<Version> rivals) {
        String reason = job.ending().orElseThrow().unpublishedBecause().orElseThrow();
        if (reason.contains("has recorded no loss to compare with")) {
            return rivals.stream().anyMatch(referee::isDestroyed);
        }
        boolean hurried = job.stopping() && (!world.isWell() || world.scannedAt >= stoppedAt.get(job.id()));
        return reason.contains("before its best trial was judged")
                && (hurried || referee.isAnyDestroyed(referee.filesOf(before, "job/", "recipe/", "model/")));
    }

    void ended(Job job, Snapshot before, Snapshot after, Model model) {
        Job.Ending ending = job.ending().orElseThrow();
        boolean moved =
                !Tags.of(before, model).published().equals(Tags.of(after, model).published());
        world.check(moved == ending.published(), "Search %d misreports its publication", job.id());
        world.count(
                ending.error().isPresent() ? "failed search" : job.stopping() ? "stopped search" : "finished search");
        Optional<Version> result = ending.version().filter(version -> version.job() == job.id());
        if (result.isEmpty()) {
            world.check(!moved, "Promise 2: search %d published what it did not make", job.id());
            world.check(mayEndWithNothing(job, ending), "Search %d threw its trials away: %s", job.id(), ending);
            return;
        }
        long source = Long.parseLong(Jobs.find(before, job.id())
                .flatMap(Job::recipe)
                .orElseThrow()
                .source()
                .snapshot());
        float loss = ToyValidator.loss(result.get(), source);
        world.check(
                !bestBySearch.containsKey(job.id()) || loss <= lossOf(bestBySearch.get(job.id())),
                "Search %d passed over a better trial",
                job.id());
        List<Version> rivals = Stream.concat(
                        Versions.latest(before, model).stream(), Versions.published(before, model).stream())
                .filter(rival -> !rival.isUntrained())
                .toList();
        boolean eligible = !job.terms().unpublished() && loss < ToyValidator.LOSS_OF_A_CONSTANT;
        Predicate<Version> beatenTonight = rival -> loss < ToyValidator.loss(rival, source);
        // A lost rival counts by its recorded loss, unless it was scored before it was lost.
        Predicate<Version> lost = referee::isDestroyed;
        Predicate<Version> beatenOnRecord = rival -> referee.beatsRecordOf(rival, result.get(), model);
        boolean mayWin = eligible && rivals.stream().allMatch(beatenTonight.or(lost.and(beatenOnRecord)));
        boolean mustWin = eligible
                && rivals.stream().allMatch(beatenTonight.and(lost.negate().or(beatenOnRecord)));
        world.check(
                (moved ? mayWin : !mustWin)
                        || (!moved && mayGoUnjudged(job, before, rivals))
                        || (!moved
                                && referee.isTooBad(
                                        result.get(),
                                        Versions.published(before, model),
                                        Jobs.find(before, job.id()).orElseThrow())),
                "Promise 2: search %d is wrongly published or withheld: %s",
                job.id(),
                ending.unpublishedBecause());
        world.count(moved ? "published search" : "withheld search");
    }
}
