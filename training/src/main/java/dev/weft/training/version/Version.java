package dev.weft.training.version;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.store.FileRef;
import dev.weft.store.StoredFile;
import dev.weft.training.source.DrawnRows;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The commit record of the state after one iteration.
 *
 * @param fingerprint of all of the state, however it is tiled
 * @param minCopies the fewest machines on which any of its files was synced when they were recorded
 * @param loss of the batch of the iteration that made it
 * @param trend empty without a holdout, and until the first check
 * @param smoothedLoss a running average of the batches' losses up to here
 * @param heldOut empty until its job has drawn held-out rows
 * @param origin present if no iteration made it, because it was restored, cloned, reshaped or taken from a trial
 * @param endsJob whether a job ended with it. A restore, a clone and an import each count as a job
 * @param unchecked the versions up to this one whose checks its job had no time for, and on which early stopping depends
 * @param drawn present if it was ever trained with unequal chances for its classes
 */
public record Version(
        long number,
        Instant committedAt,
        String fingerprint,
        int minCopies,
        long bytes,
        Optional<Float> loss,
        long job,
        FileRef manifest,
        Optional<HoldoutTrend> trend,
        Optional<Double> smoothedLoss,
        Optional<HeldOut> heldOut,
        Optional<Origin> origin,
        boolean endsJob,
        Standing standing,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> unchecked,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<DrawnRows> drawn) {
    /** Stands in for the job of a version that a statement has imported, restored or cloned. */
    public static final long NO_JOB = 0;

    public static final int SAFE_COPIES = 3;

    /**
     * The rows that the version's job drew from the held-out part of its source. They live as long as the version.
     *
     * @param rows a manifest of their files
     * @param loss of this version on them, if it has been scored
     * @param lossOfAll on all held-out rows, if the model asks for that and the version ended a job
     */
    public record HeldOut(
            FileRef rows,
            Optional<Float> loss,
            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Float> lossOfAll) {
        public HeldOut(FileRef rows, Optional<Float> loss) {
            this(rows, loss, Optional.empty());
        }
    }

    /** The version whose content this one has. */
    public record Origin(String model, long version, Kind kind) {
        public enum Kind {
            /** It was restored or cloned. */
            COPIED,
            WIDENED,
            REFITTED,
            /** It was another model's, whose definition came with it. */
            PROMOTED,
            /** The version is that of a search's best trial, and so was never the model's. */
            TRIAL
        }

        public Origin {
            kind = Objects.requireNonNullElse(kind, Kind.COPIED);
        }

        public Origin(String model, long version) {
            this(model, version, Kind.COPIED);
        }
    }

    public Version {
        standing = Objects.requireNonNullElse(standing, Standing.NONE);
        unchecked = List.copyOf(Objects.requireNonNullElse(unchecked, List.of()));
        if (number == 0 && job != NO_JOB) {
            standing = standing.withFlaw(Optional.of(Standing.Flaw.UNTRAINED));
        }
    }

    public Version(
            long number,
            Instant committedAt,
            String fingerprint,
            int minCopies,
            long bytes,
            Optional<Float> loss,
            long job,
            FileRef manifest) {
        this(
                number,
                committedAt,
                fingerprint,
                minCopies,
                bytes,
                loss,
                job,
                manifest,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                false,
                Standing.NONE,
                List.of(),
                Optional.empty());
    }

    /** The record of a version whose parts and manifest are synced, as of now. */
    public static Version of(
            long number, List<VersionPart> parts, StoredFile manifest, Optional<Float> loss, long job) {
        long fingerprint = parts.stream().mapToLong(VersionPart::fingerprint).sum();
        long ofWeights = parts.stream().mapToLong(VersionPart::ofWeights).sum();
        int minCopies = parts.stream()
                .mapToInt(VersionPart::minCopies)
                .reduce(Set.copyOf(manifest.machines()).size(), Math::min);
        long bytes = VersionPart.tilesOf(parts).stream()
                        .mapToLong(tile -> tile.rect().bytes())
                        .sum()
                + VersionPart.shardsOf(parts).stream()
                        .mapToLong(StoredShard::bytes)
                        .sum();
        return new Version(
                        number,
                        Instant.now(),
                        HexFormat.of().toHexDigits(fingerprint),
                        minCopies,
                        bytes,
                        loss,
                        job,
                        manifest.ref())
                .judged(standing -> standing.withWeights(Optional.of(ofWeights), false));
    }

    /** The version of the named model that this one was made from in the given way. */
    public Optional<Long> madeFrom(String model, Origin.Kind kind) {
        return origin.filter(known -> known.kind == kind && known.model.equals(model))
                .map(Origin::version);
    }

    public Optional<Float> heldOutLoss() {
        return trend.filter(known -> known.checkedVersion() == number)
                .map(HoldoutTrend::loss)
                .or(() -> heldOut.flatMap(known -> known.lossOfAll().or(known::loss)));
    }

    /** The loss of the last check on held-out rows, whether it scored this version or an earlier one. */
    public Optional<Float> lastHeldOutLoss() {
        return heldOutLoss().or(() -> trend.map(HoldoutTrend::loss));
    }

    /** Whether the version outlives the loss of any two disks. */
    @JsonIgnore
    public boolean isSafe() {
        return minCopies >= SAFE_COPIES;
    }

    @JsonIgnore
    public boolean isUntrained() {
        return standing.flaw().equals(Optional.of(Standing.Flaw.UNTRAINED));
    }

    /** The files that its record keeps alive. */
    public List<FileRef> roots() {
        return Stream.concat(Stream.of(manifest), heldOut.map(HeldOut::rows).stream())
                .toList();
    }

    /** Whether training has stopped here, because the held-out loss no longer fell. */
    public boolean stoppedEarly() {
        return trend.filter(HoldoutTrend::stopped).isPresent();
    }

    public Version measured(
            Optional<Double> newSmoothedLoss, Optional<HoldoutTrend> newTrend, Optional<HeldOut> newHeldOut) {
        return changed(copy -> {
            copy.smoothedLoss = newSmoothedLoss;
            copy.trend = newTrend;
            copy.heldOut = newHeldOut;
        });
    }

    public Version having(Optional<DrawnRows> rows) {
        return changed(copy -> copy.drawn = rows);
    }

    public Version owing(List<Long> checks) {
        return changed(copy -> copy.unchecked = checks);
    }

    public Version judged(UnaryOperator<Standing> change) {
        return changed(copy -> copy.standing = change.apply(standing));
    }

    public Version asOf(Instant commitTime) {
        return changed(copy -> copy.committedAt = commitTime);
    }

    public Version endingJob() {
        return changed(copy -> copy.endsJob = true);
    }

    /** The same bits, in other files. */
    public Version withFiles(FileRef otherManifest, int copies) {
        return changed(copy -> {
            copy.manifest = otherManifest;
            copy.minCopies = copies;
        });
    }

    /** A new version with this one's content. It has made no checks of its own, so it has no trend. */
    public Version copiedAs(long newNumber, long newJob, String fromModel, Origin.Kind kind) {
        return changed(copy -> {
            copy.number = newNumber;
            copy.job = newJob;
            copy.trend = Optional.empty();
            copy.unchecked = List.of();
            copy.origin = Optional.of(new Origin(fromModel, number, kind));
            copy.endsJob = true;
        });
    }

    /** This record, for a state that has gained or lost elements. */
    public Version changedBy(long addedFingerprint, long addedOfWeights, long addedBytes) {
        return changed(copy -> {
            copy.fingerprint =
                    HexFormat.of().toHexDigits(HexFormat.fromHexDigitsToLong(fingerprint) + addedFingerprint);
            copy.standing = standing.withWeights(standing.weights().map(known -> known + addedOfWeights), false);
            copy.bytes += addedBytes;
        });
    }

    /** This version as a clone has it, under the same number. */
    public Version clonedFrom(String model, Optional<HoldoutTrend> keptTrend) {
        return changed(copy -> {
            copy.job = NO_JOB;
            copy.trend = keptTrend;
            copy.origin = Optional.of(new Origin(model, number));
            copy.endsJob = false;
        });
    }

    /** This version once its model has another name. */
    public Version ofRenamed(String model, String newName) {
        return changed(copy -> copy.origin = origin.map(
                known -> known.model.equals(model) ? new Origin(newName, known.version, known.kind) : known));
    }

    private Version changed(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new Version(
                copy.number,
                copy.committedAt,
                copy.fingerprint,
                copy.minCopies,
                copy.bytes,
                loss,
                copy.job,
                copy.manifest,
                copy.trend,
                copy.smoothedLoss,
                copy.heldOut,
                copy.origin,
                copy.endsJob,
                copy.standing,
                copy.unchecked,
                copy.drawn);
    }

    /** The fields in which a copy of this record may differ.  */
    private final class Copy {
        long number = number();
        Instant committedAt = committedAt();
        String fingerprint = fingerprint();
        int minCopies = minCopies();
        long bytes = bytes();
        long job = job();
        FileRef manifest = manifest();
        Optional<HoldoutTrend> trend = trend();
        Optional<Double> smoothedLoss = smoothedLoss();
        Optional<HeldOut> heldOut = heldOut();
        Optional<Origin> origin = origin();
        boolean endsJob = endsJob();
        Standing standing = standing();
        List<Long> unchecked = unchecked();
        Optional<DrawnRows> drawn = drawn();
    }
}
