package dev.weft.sql.io.backup;

import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.io.lost.LostFiles;
import dev.weft.sql.io.lost.LostVersion;
import dev.weft.sql.io.lost.NeededFiles;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.backup.ArchiveWriter;
import dev.weft.store.backup.Fan;
import dev.weft.store.backup.FileSet;
import dev.weft.training.model.Model;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Decides what a backup of a snapshot holds. That is everything, but for those lost parts of models that it can do without. */
record BackupContents(Snapshot snapshot, Store store, ArchiveWriter archive, Fan fan, Consumer<String> warnings) {
    SavedBackup choose(BackupListing whole, Optional<BackupListing> earlier) {
        BackupListing listing = whole;
        for (LostVersion lost : LostVersion.all(snapshot, store, fan, archive::has)) {
            listing = withoutUnlessSaved(listing, lost, earlier);
        }
        Set<FileRef> leftOut = lossesToLeaveOut();
        listing.roots().forEach(leftOut::remove);
        FileSet files = NeededFiles.under(
                listing.roots(),
                file -> leftOut.contains(file) ? Optional.empty() : Optional.of(archive.manifest(file)),
                fan);
        return new SavedBackup(
                DataFormat.CURRENT, listing, leftOut.isEmpty() ? files : files.where(file -> !leftOut.contains(file)));
    }

    /**
     * Leaves a lost version out of the backup, unless the archive has what it has lost. That is then its last copy, and it
     * stays. The earlier backup may have the version in other files, from before its third copy.
     */
    private BackupListing withoutUnlessSaved(BackupListing listing, LostVersion lost, Optional<BackupListing> earlier) {
        Optional<FileSet> own = filesOf(lost.version(), lost.encoding());
        if (own.filter(files -> isNoneLost(files.where(file -> !archive.has(file))))
                .isPresent()) {
            return listing;
        }
        return earlier.flatMap(saved -> listing.withVersionOf(saved, lost.key()))
                .filter(other -> filesOf(
                                Json.read(other.find(lost.key()).orElseThrow().json(), Version.class), lost.encoding())
                        .filter(files -> files.stream().allMatch(archive::has))
                        .isPresent())
                .orElseGet(() -> without(listing, lost));
    }

    private boolean isNoneLost(FileSet files) {
        return LostFiles.among(files, store, fan).lost().size() == 0;
    }

    /** What a version needs, but for its history. The result is empty if a manifest is neither in the store nor in the archive. */
    private Optional<FileSet> filesOf(Version version, FileRef encoding) {
        try {
            List<FileRef> roots = new ArrayList<>(
                    VersionManifest.parse(archive.manifest(version.manifest())).stateFiles());
            roots.add(encoding);
            version.heldOut().ifPresent(heldOut -> roots.add(heldOut.rows()));
            FileSet files = NeededFiles.under(roots, file -> Optional.of(archive.manifest(file)), fan);
            files.add(version.manifest());
            return Optional.of(files);
        } catch (UnreadableFileException _) {
            return Optional.empty();
        }
    }

    private BackupListing without(BackupListing listing, LostVersion lost) {
        warnings.accept("The backup leaves out %san old version of model '%s'. %s."
                .formatted(
                        lost.remainder().isPresent() ? "part of " : "",
                        lost.model().name(),
                        lost.loss()));
        return lost.remainder()
                .map(rest -> listing.with(new Put(lost.key(), Json.write(rest), FileRef.names(rest.roots()))))
                .orElseGet(() -> withoutIdleRecipes(listing.without(lost.key()), lost.model()));
    }

    /** A recipe goes with its last version. */
    private BackupListing withoutIdleRecipes(BackupListing listing, Model model) {
        Set<Long> used = Versions.all(snapshot, model).stream()
                .filter(version ->
                        listing.find(Versions.key(model, version.number())).isPresent())
                .map(version -> Versions.recipeOf(snapshot, model, version).after())
                .collect(Collectors.toSet());
        BackupListing rest = listing;
        for (Entry recipe : snapshot.scan(Versions.recipePrefix(model))) {
            if (!used.contains(recipe.as(TrainingRecipe.class).after())) {
                rest = rest.without(recipe.key());
            }
        }
        return rest;
    }

    /** The lost files of models' histories, except those of which the archive has the last copy. */
    private Set<FileRef> lossesToLeaveOut() {
        Set<FileRef> leftOut = new HashSet<>();
        for (LostLosses lost : LostLosses.all(snapshot, store)) {
            if (!archive.has(lost.file())) {
                warnings.accept("The backup leaves out the losses of iterations %d to %d of model '%s', which are lost."
                        .formatted(lost.firstIteration(), lost.lastIteration(), lost.model()));
            }
            noteLacking(lost.file(), leftOut);
        }
        return leftOut;
    }

    /** A manifest that fills a gap may itself have been saved without some of its losses. */
    private void noteLacking(FileRef file, Set<FileRef> lacking) {
        if (!archive.has(file)) {
            lacking.add(file);
        } else if (file.manifest()) {
            NeededFiles.historyOf(archive.manifest(file)).forEach(losses -> noteLacking(losses, lacking));
        }
    }
}
