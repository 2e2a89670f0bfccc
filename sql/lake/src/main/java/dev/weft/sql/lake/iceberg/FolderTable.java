package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.tables.attached.TablePointer;
import dev.weft.sql.tables.attached.TablePointers;
import dev.weft.sql.tables.catalog.WeftError;
import io.airlift.log.Logger;
import io.trino.filesystem.Location;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;

/**
 * The Iceberg table in one subfolder, with its pointer in the cluster's catalog. Every creation, commit and drop is decided by moving
 * that pointer, and is then carried out in the folder. It is confirmed only after that, so the folder holds all that was confirmed,
 * whatever becomes of the catalog. Whoever looks at the table first finishes a commit that another gateway has left half done.
 * Only a creation finishes a drop, since no reader deletes files.
 */
record FolderTable(TableFolder home, TablePointers pointers) {
    static FolderTable at(LakeFolder catalog, Location location, TablePointers pointers) {
        return new FolderTable(new TableFolder(catalog, location), pointers);
    }

    /** Looks at the table, and brings its folder and its pointer up to each other. */
    TableStanding look() {
        TableStanding standing = lookAfterLastChange();
        if (home.catalog().isReadOnly() || standing.versions().isEmpty()) {
            return standing;
        }
        int highest = standing.versions().getLast().number();
        var hint = new VersionHint(home);
        if (standing.pointer()
                        .filter(pointer -> pointer.isLive() && pointer.version() == highest)
                        .isPresent()
                && hint.says(highest)) {
            return standing;
        }
        Optional<TablePointer> own = standing.ownPointer().filter(pointer -> pointer.version() == highest);
        if (own.isEmpty()) {
            return standing;
        }
        if (!hint.says(highest)) {
            hint.set(highest);
        }
        // A drop may be under way, or the pointer may be that of another server's table. Only a write takes it over
        // then.
        boolean mayMove = standing.pointer()
                .map(last -> last.state() != TablePointer.State.DROPPING
                        && last.isAbout(home.catalog().server()))
                .orElse(true);
        return mayMove && !own.equals(standing.pointer()) && adopt(standing.pointer(), own.get())
                ? new TableStanding(home, standing.family(), own, standing.versions())
                : standing;
    }

    boolean exists() {
        return lookAfterLastChange().holdsTable();
    }

    /** Refuses, before any file is written, to change a table that is not Weft's alone, or that would write elsewhere. */
    void checkIsChangeable() {
        checkIsChangeable(look());
    }

    /** Refuses, before any file is written, to make or replace a table where that cannot be done. */
    void prepareCreation() {
        TableStanding standing = look();
        if (standing.holdsTable()) {
            checkIsChangeable(standing);
            return;
        }
        home.checkIsVacant();
        home.catalog().checkCanPublishIn(home.metadata());
        standing.unfinishedDrop().ifPresent(drop -> drop.carryOut(slot()));
    }

    /**
     * @param base the version that the change was made from, or nothing for a new table
     * @return the version as it was committed
     * @throws CommitFailedException if another writer was first. Nothing was changed, and Iceberg may try again
     */
    TableMetadata commit(Optional<TableMetadata> base, TableMetadata next) {
        // A pointer that has moved meanwhile is looked at again, which refuses the commit unless it still fits.
        while (true) {
            TableStanding standing = look();
            int number = base.map(version -> numberAfter(version, standing)).orElseGet(() -> firstNumber(standing));
            var stamp = new Stamp(standing.family(), number, UUID.randomUUID().toString());
            var commit = TablePointer.live(
                    FileMark.identityOf(next),
                    number,
                    stamp.commit(),
                    home.catalog().server());
            Publication publication = home.catalog().reach(() -> Publication.of(home, commit, stamp.putOn(next)));
            TableMetadata version = publication.version();
            if (tryCommit(standing.pointer(), publication)) {
                return version;
            }
        }
    }

    void drop() {
        for (TableStanding standing = look(); standing.holdsTable(); standing = look()) {
            TablePointer dropped = standing.requireOwn().in(TablePointer.State.DROPPING);
            home.catalog().checkCanPublishIn(home.metadata());
            var drop = new TableDrop(home, dropped);
            drop.announce();
            if (slot().move(standing.pointer(), dropped)) {
                try {
                    drop.carryOut(slot());
                    return;
                } catch (TrinoException e) {
                    throw WeftError.OUTCOME_UNKNOWN.withoutRestart(
                            "The table is dropped, but other engines may still see it, until you delete its folder or create a table of its name. "
                                    + e.getMessage(),
                            e);
                }
            }
        }
    }

    private void checkIsChangeable(TableStanding standing) {
        standing.requireOwn();
        standing.current().flatMap(standing::read).ifPresent(home::checkWritesHere);
        home.catalog().checkCanPublishIn(home.metadata());
    }

    private TableStanding lookAfterLastChange() {
        Optional<TablePointer> pointer = slot().read();
        while (true) {
            List<VersionFile> versions = VersionFile.in(home);
            if (pointer.isPresent() && isAheadOf(versions, pointer.get())) {
                finish(pointer.get());
                versions = VersionFile.in(home);
                Optional<TablePointer> now = slot().read();
                // The table may have been dropped since the pointer was read.
                if (isAheadOf(versions, pointer.get()) && !now.equals(pointer)) {
                    pointer = now;
                    continue;
                }
            }
            return new TableStanding(home, pointers.family(), pointer, versions);
        }
    }

    private static boolean isAheadOf(List<VersionFile> versions, TablePointer pointer) {
        return pointer.isLive() && VersionFile.highest(versions) < pointer.version();
    }

    private void finish(TablePointer commit) {
        if (!home.catalog().isReadOnly()) {
            Publication.pending(home, commit).ifPresent(draft -> home.catalog().reach(() -> draft.show(slot())));
        }
    }

    /** A table can be read without its pointer, so a catalog that is full fails only a write. */
    private boolean adopt(Optional<TablePointer> stale, TablePointer own) {
        try {
            return slot().move(stale, own);
        } catch (TrinoException e) {
            Logger.get(FolderTable.class).warn("Cannot record the table in %s: %s", home.location(), e.getMessage());
            return false;
        }
    }

    private int numberAfter(TableMetadata base, TableStanding standing) {
        TablePointer own = standing.requireOwn();
        if (!own.table().equals(FileMark.identityOf(base))) {
            throw TableStanding.dropped(home);
        }
        if (!VersionFile.at(Location.of(base.metadataFileLocation()))
                .map(VersionFile::number)
                .equals(Optional.of(own.version()))) {
            throw overtaken();
        }
        return own.version() + 1;
    }

    /** A request about an earlier table may still be on its way, so a new one takes none of its names. */
    private int firstNumber(TableStanding standing) {
        if (standing.holdsTable()) {
            throw overtaken();
        }
        return 1
                + Math.max(
                        VersionFile.highest(standing.versions()),
                        standing.pointer().map(TablePointer::version).orElse(0));
    }

    /** Returns false if the pointer is no longer the expected one. */
    private boolean tryCommit(Optional<TablePointer> expected, Publication publication) {
        home.catalog().reach(() -> {
            publication.writeDraft(pointers);
            return null;
        });
        if (!decide(expected, publication.commit())) {
            home.catalog().tidy(home.location(), publication::deleteDraft);
            return false;
        }
        try {
            Publication.Outcome outcome = publication.show(slot());
            if (outcome == Publication.Outcome.SHOWN) {
                return true;
            }
            slot().revert(publication.commit(), expected);
            publication.deleteDraft();
            if (outcome == Publication.Outcome.WITHDRAWN) {
                throw new IOException("The table in " + home.location()
                        + " was dropped during the commit, or another program wrote to it");
            }
        } catch (IOException | RuntimeException e) {
            // Any other exception could make Iceberg delete the files that the commit names.
            throw new CommitStateUnknownException(e);
        }
        throw overtaken();
    }

    /** The connector puts its own error around ours, so a doubt must be of the type that it and Iceberg know. */
    private boolean decide(Optional<TablePointer> expected, TablePointer commit) {
        try {
            return slot().move(expected, commit);
        } catch (TrinoException e) {
            throw e.getErrorCode().equals(WeftError.OUTCOME_UNKNOWN.toErrorCode())
                    ? new CommitStateUnknownException(e)
                    : e;
        } catch (RuntimeException e) {
            throw new CommitStateUnknownException(e);
        }
    }

    private CommitFailedException overtaken() {
        return new CommitFailedException("Another writer changed the table %s first", home.name());
    }

    private TablePointers.Slot slot() {
        return pointers.at("iceberg", home.location().toString());
    }
}
