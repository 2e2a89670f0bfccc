package dev.weft.sql.io.lost;

import com.google.common.collect.Lists;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.backup.Fan;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionEdit;
import dev.weft.training.version.Versions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An old version that has lost every copy of some file, and that a backup or a write-off can do without. It is neither its
 * model's latest, nor has it a tag. Nobody can drop such a version, so it would otherwise fail every backup until it expired.
 *
 * @param encoding the file by which it reads its inputs, which its recipe keeps alive
 * @param loss what it has lost, in words
 * @param remainder the version without its held-out rows, if it has lost only those
 */
public record LostVersion(Model model, Version version, FileRef encoding, String loss, Optional<Version> remainder) {
    private static final int VERSIONS_AT_ONCE = 16;

    /** @param isSaved whether a lost file can be had elsewhere, so that an encoding or held-out rows do not count as lost */
    public static List<LostVersion> all(Snapshot snapshot, Store store, Fan fan, Predicate<FileRef> isSaved) {
        record Old(Model model, Version version) {}
        List<Old> dispensable = Models.all(snapshot).stream()
                .flatMap(model -> dispensable(snapshot, model).stream().map(version -> new Old(model, version)))
                .toList();
        Function<FileRef, Optional<FileRef>> lostUnder = root ->
                LostFiles.under(root, store, fan).filter(isSaved.negate()).findFirst();
        List<LostVersion> lost = new CopyOnWriteArrayList<>();
        for (List<Old> some : Lists.partition(dispensable, VERSIONS_AT_ONCE)) {
            FanOut.run(
                    some,
                    old -> of(snapshot, old.model(), old.version(), store, lostUnder)
                            .ifPresent(lost::add));
        }
        return lost;
    }

    /** The key of its record in the catalog. */
    public String key() {
        return Versions.key(model, version.number());
    }

    /** Gives up what is lost, unless the version has since been tagged or changed. */
    void writeOff(Transaction.Builder change) {
        Snapshot now = change.snapshot();
        if (dispensable(now, model).contains(version)) {
            String modelKey = Models.key(model.name());
            var edit = new VersionEdit(
                    change.requireUnchanged(modelKey),
                    now.get(modelKey, Model.class).orElseThrow());
            remainder
                    .map(edit::replace)
                    .orElseGet(() -> edit.giveUp(version.number()))
                    .apply();
        }
    }

    private static List<Version> dispensable(Snapshot snapshot, Model model) {
        Tags tags = Tags.of(snapshot, model);
        return Versions.all(snapshot, model).reversed().stream()
                .skip(1)
                .filter(version -> tags.on(version.number()).isEmpty())
                .toList();
    }

    private static Optional<LostVersion> of(
            Snapshot snapshot,
            Model model,
            Version version,
            Store store,
            Function<FileRef, Optional<FileRef>> lostUnder) {
        FileRef encoding =
                Versions.recipeOf(snapshot, model, version).model().inputs().encoding();
        // Giving up a version would not end the need for the model's present encoding.
        Optional<FileRef> formerEncoding =
                Optional.of(encoding).filter(file -> !file.equals(model.inputs().encoding()));
        try {
            return DamageProbe.whatIsLost(version, store)
                    .or(() -> formerEncoding.flatMap(lostUnder).map(file -> describe(version, "encoding", file)))
                    .map(loss -> new LostVersion(model, version, encoding, loss, Optional.empty()))
                    .or(() -> version.heldOut()
                            .flatMap(heldOut -> lostUnder.apply(heldOut.rows()))
                            .map(file -> new LostVersion(
                                    model,
                                    version,
                                    encoding,
                                    describe(version, "held-out rows", file),
                                    Optional.of(version.measured(
                                            version.smoothedLoss(), version.trend(), Optional.empty())))));
        } catch (ClusterException _) {
            // Its holders may be back, and an earlier backup may have its files. If neither, fetching them says so.
            return Optional.empty();
        }
    }

    private static String describe(Version version, String part, FileRef file) {
        return "Version %d has lost every copy of its %s (file %s)".formatted(version.number(), part, file);
    }
}
