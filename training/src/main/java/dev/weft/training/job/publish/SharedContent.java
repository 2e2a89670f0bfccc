package dev.weft.training.job.publish;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.language.network.Optimization;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.LostFileException;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.version.CoverageCheck;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.FileCopies;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;

/** Makes the records of new versions that share their blocks with old ones. The caller keeps the old ones pinned. */
public record SharedContent(Store store) {
    private static final CopyPlacement THREE_COPIES =
            new CopyPlacement(Version.SAFE_COPIES, Jobs.MACHINES_PER_BLOCK_MIN, OptionalLong.empty());

    /** More iterations than a trial makes. It is a prime, so that it is no multiple of a program's period. */
    private static final long FAR_AHEAD = 1_000_000_007;

    /**
     * The number that a restored version gets. A step of the provisional update takes an odd iteration and then an even one, so
     * there the content keeps its place in the step, and a number may be passed over.
     */
    static long numberOfRestored(Snapshot snapshot, Model model, Version original) {
        return numberAfter(Versions.latestNumber(snapshot, model), model, original);
    }

    private static long numberAfter(long parent, Model model, Version original) {
        long next = parent + 1;
        boolean inHalves =
                model.options().optimization().filter(Optimization::provisional).isPresent();
        return inHalves ? next + Math.floorMod(original.number() - next, 2) : next;
    }

    /**
     * The next version of a model, with an older one's content. Only a manifest is written, since the history goes on.
     *
     * @param model as it was defined for the older version
     */
    Version restored(Snapshot snapshot, Model model, Version original, long job, Lease lease) {
        return restoredAfter(Versions.latestNumber(snapshot, model), snapshot, model, original, job, lease);
    }

    /** The same, to follow a version that is committed along with it. */
    Version restoredAfter(long parent, Snapshot snapshot, Model model, Version original, long job, Lease lease) {
        DamageProbe.requireReadable(original, store);
        long number = numberAfter(parent, model, original);
        VersionManifest content = VersionManifest.read(store, original.manifest());
        requireFitFor(number, model, original, content);
        return recorded(
                original.copiedAs(number, job, model.name(), Version.Origin.Kind.COPIED),
                content.withHistory(latestHistory(snapshot, model, lease)),
                original.minCopies(),
                lease);
    }

    /**
     * The next version of a model, whose content was made from that of its latest version, or of another model's.
     *
     * @param model as it is defined for the new version
     * @param made the record of that version, with the fingerprint, the size and the copies of the new content
     */
    public Version reshaped(
            Snapshot snapshot, Model model, Version made, Version.Origin origin, VersionManifest content, Lease lease) {
        boolean isFirst = Versions.latest(snapshot, model).isEmpty();
        long number = isFirst ? made.number() : numberOfRestored(snapshot, model, made);
        requireFitFor(number, model, made, content);
        CoverageCheck.checkKeyed(model.program().keyedTables(), content);
        return recorded(
                made.copiedAs(number, Version.NO_JOB, origin.model(), origin.kind()),
                isFirst ? content : content.withHistory(latestHistory(snapshot, model, lease)),
                made.minCopies(),
                lease);
    }

    /**
     * The next version of a model, with the content of a trial's. It keeps its number unless the model is beyond that, so that
     * training goes on from it as it would have in the trial.
     *
     * @param model with the trial's options
     */
    public Version adopted(Snapshot snapshot, Model model, Version best, long job, Lease lease) {
        long number = Math.max(best.number(), numberOfRestored(snapshot, model, best));
        VersionManifest content = VersionManifest.read(store, best.manifest());
        requireFitFor(number, model, best, content);
        LossHistory history =
                Versions.latestNumber(snapshot, model) > 0 ? latestHistory(snapshot, model, lease) : content.history();
        return recorded(
                best.copiedAs(number, job, model.name(), Version.Origin.Kind.TRIAL),
                content.withHistory(history),
                best.minCopies(),
                lease);
    }

    /** Refuses a search whose best trial, or the version that undoes it, might not bear the later number that it would get. */
    public static void requireFitForSearch(Snapshot snapshot, Model model) {
        long latest = Versions.latestNumber(snapshot, model);
        if (latest <= 0 || model.options().network().isPresent()) {
            return;
        }
        Program program = model.program();
        Set<Slot> state = program.step(latest).state().keySet();
        if (!LongStream.of(1, 2, latest + 1, latest + 2, latest + FAR_AHEAD)
                .allMatch(number -> program.scoresAlike(latest, number)
                        && program.step(number).state().keySet().equals(state))) {
            throw ModelException.invalid(
                    "Model '%1$s' cannot be searched once it is trained: the best trial may get a later number, and the program's PREDICT or state depends on the iteration; search a new model from SHOW CREATE MODEL %1$s",
                    model.name());
        }
    }

    private static void requireFitFor(long number, Model model, Version original, VersionManifest content) {
        try {
            CoverageCheck.check(model.program().step(number), content.tiles());
        } catch (IllegalStateException _) {
            throw ModelException.invalid(
                    "Version %d cannot be restored: the program's state has other tables by now", original.number());
        }
        if (!model.program().scoresAlike(original.number(), number)) {
            throw ModelException.invalid(
                    "Version %d cannot be restored: as version %d it would predict otherwise, since the program's PREDICT depends on the iteration; CLONE keeps its number",
                    original.number(), number);
        }
    }

    /**
     * Writes the version's manifest. A file that is on only one machine that is up is first written again, since its repair may be
     * a day away.
     *
     * @param copiesOfState as recorded. A file that is being moved has more for a while, which do not count
     */
    private Version recorded(Version version, VersionManifest content, int copiesOfState, Lease lease) {
        int fewest = Math.max(copiesOfState, Jobs.MACHINES_PER_BLOCK_MIN);
        Set<FileRef> runs = Set.copyOf(content.runFiles());
        Map<FileRef, FileRef> rewritten = new HashMap<>();
        for (var counted : FileCopies.count(store, content.stateFiles()).entrySet()) {
            FileRef file = counted.getKey();
            int copies = counted.getValue();
            if (copies < Jobs.MACHINES_PER_BLOCK_MIN) {
                StoredFile copy = FileCopies.rewrite(
                        store, file, runs.contains(file) ? THREE_COPIES : CopyPlacement.modelVersion(), lease);
                rewritten.put(file, copy.ref());
                copies = copy.machines().size();
            }
            fewest = Math.min(fewest, copies);
        }
        StoredFile manifest =
                store.writeManifest(lease, THREE_COPIES, content.in(rewritten).toManifest());
        return version.withFiles(
                manifest.ref(), Math.min(fewest, manifest.machines().size()));
    }

    /**
     * The latest history that can be read. Restoring is also the way out when the latest versions are lost, and their
     * histories with them. Their iterations then become a gap, at which a reader gets an error.
     */
    private LossHistory latestHistory(Snapshot snapshot, Model model, Lease lease) {
        List<Version> versions = Versions.all(snapshot, model);
        Version latest = versions.getLast();
        long lastIteration = latest.number() - (latest.origin().isPresent() ? 1 : 0);
        for (Version version : versions.reversed()) {
            try {
                LossHistory history =
                        VersionManifest.read(store, version.manifest()).history();
                return version.number() >= lastIteration
                        ? history
                        : history.followedByGap(
                                latest.manifest(), version.number() + 1, lastIteration, store, lease, THREE_COPIES);
            } catch (LostFileException _) {
                // An older version has the history up to there.
            }
        }
        throw new IllegalStateException("the version to restore has a manifest");
    }
}
