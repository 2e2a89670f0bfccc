package dev.weft.training.version;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.weft.store.FileRef;
import dev.weft.store.StoredFile;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The commit record of the state after one iteration.
 *
 * @param fingerprint of all of the state, however it is tiled
 * @param minCopies the fewest machines on which any of its files was synced when they were recorded
 * @param loss of the iteration that made it
 * @param trend empty without a holdout, and until the first check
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
        Optional<HoldoutTrend> trend) {
    /** In place of a job, for a version that was imported. */
    public static final long NO_JOB = 0;

    public static final int SAFE_COPIES = 3;

    public Version(
            long number,
            Instant committedAt,
            String fingerprint,
            int minCopies,
            long bytes,
            Optional<Float> loss,
            long job,
            FileRef manifest) {
        this(number, committedAt, fingerprint, minCopies, bytes, loss, job, manifest, Optional.empty());
    }

    /** The record of a version whose parts and manifest are synced, as of now. */
    public static Version of(
            long number, List<VersionPart> parts, StoredFile manifest, Optional<Float> loss, long job) {
        long fingerprint = parts.stream().mapToLong(VersionPart::fingerprint).sum();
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
                manifest.ref());
    }

    public Optional<Float> heldOutLoss() {
        return trend.filter(known -> known.checkedVersion() == number).map(HoldoutTrend::loss);
    }

    public Version withTrend(Optional<HoldoutTrend> other) {
        return new Version(number, committedAt, fingerprint, minCopies, bytes, loss, job, manifest, other);
    }

    /** Whether it outlives any two disks. */
    @JsonIgnore
    public boolean isSafe() {
        return minCopies >= SAFE_COPIES;
    }

    /** The same bits, in other files. */
    public Version withFiles(FileRef otherManifest, int copies) {
        return new Version(number, committedAt, fingerprint, copies, bytes, loss, job, otherManifest, trend);
    }
}
