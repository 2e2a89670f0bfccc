package dev.weft.training.job.records;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.FileRef;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.model.Model;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A job's record in the catalog, from which any gateway can take it over.
 *
 * @param attempt only work of this attempt can be committed; the stored record calls it {@code epoch}
 * @param recipe until the job ends
 * @param counts of its source, from the commit of its first iteration
 * @param search present if the job is one
 * @param trial present if the job trains a trial of a search
 */
public record Job(
        long id,
        Terms terms,
        @JsonProperty("epoch") long attempt,
        boolean stopping,
        Optional<TrainingRecipe> recipe,
        Optional<Ending> ending,
        Optional<RowCounts> counts,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Search> search,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<TrialOf> trial) {
    /** Ended jobs stay in the catalog, so of a very wide source only the worst columns are kept. */
    private static final int COUNTS_CHARS_MAX = 4096;

    /**
     * The facts about a job that never change.
     *
     * @param startVersion the latest when the job began, or -1
     * @param modelId empty in records of formats before 6
     * @param target empty if the job has a deadline instead
     * @param account as in its {@link TrainRequest}
     */
    public record Terms(
            String model,
            String modelId,
            int batchSize,
            long startVersion,
            OptionalLong target,
            Optional<Instant> deadline,
            int commitEvery,
            int nodes,
            boolean unpublished,
            String user,
            String account,
            String queryId,
            Instant startedAt) {
        public Terms {
            modelId = Objects.requireNonNullElse(modelId, "");
            account = Objects.requireNonNullElse(account, "");
        }
    }

    /**
     * @param version the model's latest then; the files that it names may since have been collected
     * @param published whether the job moved the tag {@code published} to that version
     * @param unpublishedBecause if it did not. Both are unset for a job that ended before there were tags
     */
    public record Ending(
            Instant at,
            Optional<Version> version,
            Optional<String> error,
            boolean published,
            Optional<String> unpublishedBecause) {}

    /** Names a trial, and its place among those that run side by side. */
    public record TrialOf(long search, int number, int place, int places) {
        /** The number of a job that trains no trial, but computes the searched model's own lost version again. */
        static final int RIVAL = 0;
    }

    /**
     * Whether this can be the job that a version names. A version from another cluster's backup names a job of that cluster, whose id
     * any job here may have. A model that was restored by itself has another id, and the versions of this job, from its time.
     */
    public boolean mayHaveMade(Model model, Version version) {
        boolean inItsTime = !version.committedAt().isBefore(terms.startedAt)
                && ending.filter(end -> version.committedAt().isAfter(end.at)).isEmpty();
        return inItsTime || (terms.modelId.equals(model.id()) && terms.startVersion < version.number());
    }

    public boolean trainsTrial() {
        return trial.filter(of -> of.number != TrialOf.RIVAL).isPresent();
    }

    /** The nodes that the job should keep to, if they will do. A trial leaves the rest to those that run beside it. */
    public <T> List<T> shareOf(List<T> nodes) {
        int shares = Math.min(nodes.size(), trial.map(TrialOf::places).orElse(1));
        int place = trial.map(TrialOf::place).orElse(0);
        return IntStream.range(0, nodes.size())
                .filter(node -> node % shares == place % shares)
                .mapToObj(nodes::get)
                .toList();
    }

    public boolean isActive() {
        return ending.isEmpty();
    }

    /**
     * Whether this job made the version. That is told by the version's number, since a version from a backup can carry
     * the id of one of this cluster's jobs.
     */
    public boolean hasMade(Version version) {
        return version.number() > terms.startVersion;
    }

    /** Whether its result counts as withheld unless it is published. Whoever asks for version 0 wants the initial weights. */
    boolean isMeantToPublish() {
        return !terms.unpublished && !terms.target.equals(OptionalLong.of(0));
    }

    /** How many iterations the job has run when it reaches the version. Making version 0 does not count as one. */
    public long iterationsUpTo(long version) {
        return Math.max(0, version - Math.max(0, terms.startVersion));
    }

    /** How many iterations a job that has ended has committed. For a search, those are its best trial's. */
    public long iterations() {
        if (search.isPresent()) {
            return search.get()
                    .winner()
                    .flatMap(Trial::best)
                    .map(Trial.Score::version)
                    .orElse(0L);
        }
        long last = ending.orElseThrow().version().map(Version::number).orElse(0L);
        Optional<Long> lastCheck = restoredFrom()
                .flatMap(_ -> ending.orElseThrow().version())
                .flatMap(Version::trend)
                .map(HoldoutTrend::checkedVersion);
        return iterationsUpTo(lastCheck.orElse(last));
    }

    /** The job's best version, if the job ended by restoring that. The restore took a number, but was no iteration. */
    public Optional<Long> restoredFrom() {
        return ending.flatMap(Ending::version)
                .filter(this::hasMade)
                .flatMap(last -> last.madeFrom(terms.model, Version.Origin.Kind.COPIED));
    }

    /**
     * The number of the next attempt. Nodes may remember attempts that a recovery of the catalog has lost, so the first
     * one after a recovery leaps ahead.
     */
    public long nextAttempt(Snapshot snapshot) {
        return Math.max(attempt, Lineage.startOf(snapshot.revision())) + 1;
    }

    Job inNextAttempt(Snapshot snapshot) {
        return new Job(id, terms, nextAttempt(snapshot), stopping, recipe, ending, counts, search, trial);
    }

    public Job searching(Search state, TrainingRecipe ofTheResult) {
        return new Job(
                id, terms, attempt, stopping, Optional.of(ofTheResult), ending, counts, Optional.of(state), trial);
    }

    /** The files that its record keeps alive. */
    List<String> roots() {
        List<String> heldOut =
                FileRef.names(search.flatMap(Search::heldOut).stream().toList());
        return recipe.stream()
                .flatMap(known -> Stream.concat(known.source().files().stream(), heldOut.stream()))
                .toList();
    }

    Job askedToStop() {
        return new Job(id, terms, attempt, true, recipe, ending, counts, search, trial);
    }

    Job counted(RowCounts found) {
        return new Job(
                id,
                terms,
                attempt,
                stopping,
                recipe,
                ending,
                Optional.of(found.shortenedTo(COUNTS_CHARS_MAX)),
                search,
                trial);
    }

    Job ended(Ending how) {
        return new Job(id, terms, attempt, stopping, Optional.empty(), Optional.of(how), counts, search, trial);
    }
}
