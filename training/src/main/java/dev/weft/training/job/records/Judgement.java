package dev.weft.training.job.records;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.encoding.TrainedLabels;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelOptions;
import dev.weft.training.version.PartWriter;
import dev.weft.training.version.Standing;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.util.Optional;

/**
 * All that is known of a job's result, brought to one verdict.
 *
 * @param result has that verdict in its standing, so that it holds for every copy of the version too
 * @param objection why the result is unfit, whether or not the job was meant to publish it
 */
record Judgement(Optional<Version> result, Optional<String> objection) {
    static Judgement of(Snapshot snapshot, Job job, Optional<String> error, HoldoutVerdict verdict) {
        Model model = job.recipe().orElseThrow().model();
        Optional<Version> result = verdict.result()
                .or(() -> Versions.latest(snapshot, model))
                .filter(job::hasMade)
                .map(version -> counted(version.endingJob(), job.counts()))
                .map(version -> version.judged(standing -> standing.withClassSizes(job.counts()
                        .flatMap(RowCounts::labels)
                        .flatMap(TrainedLabels::classes)
                        .or(standing::classSizes))));
        Optional<String> objection = error.map(_ -> "The job failed")
                .or(() -> result.isEmpty()
                        ? Optional.of("The job made no version"
                                + verdict.objection().map(". "::concat).orElse(""))
                        : Objections.to(result.get(), model, Versions.published(snapshot, model)))
                .or(verdict::objection)
                .or(() ->
                        result.flatMap(version -> version.standing().ownFlaw().map(flaw -> flaw.of(version.number()))));
        return new Judgement(
                result.map(version -> version.judged(standing -> standing.withheldIf(objection.isPresent()))),
                objection);
    }

    /** A version that iterations have made, with what is known of it as it is committed. */
    static Version ofCheckpoint(Job job, Optional<Version> parent, Version version, Optional<RowCounts> counts) {
        Model model = job.recipe().orElseThrow().model();
        Optional<Version> alike = parent.filter(before -> hasSameWeights(model, before, version));
        boolean unmoved = alike.filter(
                        before -> !job.hasMade(before) || before.standing().unmoved())
                .isPresent();
        Optional<Standing.Flaw> flaw = alike.filter(Version::isUntrained)
                .map(_ -> Standing.Flaw.UNTRAINED)
                .or(version.standing()::flaw);
        return counted(
                version.judged(standing -> standing.withFlaw(flaw).withWeights(standing.weights(), unmoved)), counts);
    }

    /** A job that only restores its best version scans nothing, and that version has the counts of the same rows. */
    private static Version counted(Version version, Optional<RowCounts> counts) {
        return version.judged(standing -> counts.map(standing::counted).orElse(standing));
    }

    /** Whether the result only repeats the trained weights that its job began with, and so is no worse to score than they were. */
    boolean repeatsItsStart() {
        return result.filter(version ->
                        version.standing().unmoved() && version.origin().isEmpty() && !version.isUntrained())
                .isPresent();
    }

    /** {@link Standing#weights} leaves out keyed tables, and whatever is named like the optimizer's state. A program may learn only in those. */
    private static boolean isAllMeasured(Model model, Version version) {
        return model.program().keyedTables().isEmpty()
                && model.program().step(version.number()).state().keySet().stream()
                        .allMatch(slot -> PartWriter.holdsWeights(slot)
                                || model.optimizerState().contains(slot.family()));
    }

    /** A program without MINIMIZE may mean its state to stay. */
    private static boolean hasSameWeights(Model model, Version parent, Version version) {
        ModelOptions options = model.options();
        if (options.optimization().isEmpty()) {
            return false;
        }
        if (parent.standing().weights().isPresent()
                && (options.network().isPresent() || isAllMeasured(model, version))) {
            return parent.standing().weights().equals(version.standing().weights());
        }
        boolean halfAStep = options.optimization().get().provisional() && parent.number() / 2 == version.number() / 2;
        return parent.isUntrained()
                && (halfAStep
                        || (options.network().isPresent()
                                && ((float) options.learningRate() == 0
                                        || version.fingerprint().equals(parent.fingerprint()))));
    }
}
