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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks how a search ends: it keeps its best trial, and publishes that only if it beats what the model had. */
final class SearchReferee {
    private final World world;
    private final Referee referee;
    private final Map<Long, Float> lowestLossBySearch = new HashMap<>();

    SearchReferee(World world, Referee referee) {
        this.world = world;
        this.referee = referee;
    }

    void committed(Job trial, Version version) {
        version.heldOutLoss()
                .ifPresent(loss ->
                        lowestLossBySearch.merge(trial.trial().orElseThrow().search(), loss, Math::min));
    }

    void ended(Job job, Snapshot before, Snapshot after, Model model) {
        Job.Ending ending = job.ending().orElseThrow();
        boolean moved =
                !Tags.of(before, model).published().equals(Tags.of(after, model).published());
        world.check(moved == ending.published(), "Search %d misreports its publication", job.id());
        world.count(
                ending.error().isPresent() ? "failed search" : job.stopping() ? "stopped search" : "finished search");
        boolean mustEnd = job.stopping() || job.terms().deadline().isPresent();
        Optional<Version> result = ending.version().filter(version -> version.job() == job.id());
        if (result.isEmpty()) {
            world.check(!moved, "Promise 2: search %d published what it did not make", job.id());
            world.check(
                    ending.error()
                            .map(error -> referee.isAnyDestroyed(referee.filesOf(before, ""))
                                    || (job.stopping() && !world.isWell()))
                            .orElse(mustEnd && !lowestLossBySearch.containsKey(job.id())),
                    "Search %d threw its trials away: %s",
                    job.id(),
                    ending);
            return;
        }
        long source = Long.parseLong(Jobs.find(before, job.id())
                .flatMap(Job::recipe)
                .orElseThrow()
                .source()
                .snapshot());
        float loss = ToyValidator.loss(result.get(), source);
        world.check(
                loss <= lowestLossBySearch.getOrDefault(job.id(), loss),
                "Search %d passed over a better trial",
                job.id());
        List<Version> rivals = Stream.concat(
                        Versions.latest(before, model).stream(), Versions.published(before, model).stream())
                .filter(rival -> !rival.isUntrained())
                .toList();
        boolean wins = !job.terms().unpublished()
                && loss < ToyValidator.LOSS_OF_A_CONSTANT
                && rivals.stream()
                        .allMatch(rival -> loss < ToyValidator.loss(rival, source) || referee.isDestroyed(rival));
        world.check(
                moved == wins
                        || (!moved && (job.stopping() || referee.isAnyDestroyed(referee.filesOf(before, ""))))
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
