package dev.weft.sql.lake.iceberg;

import com.google.common.base.Suppliers;
import dev.weft.sql.tables.attached.TablePointer;
import io.trino.filesystem.Location;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;

/**
 * What a folder's pointer and a later listing of its versions say together: which version is read, and whether Weft may commit the
 * next. The pointer may be behind, as after a restore, or be of a table that is gone. Nothing here changes either.
 */
final class TableStanding {
    private final TableFolder home;
    private final String family;
    private final Optional<TablePointer> pointer;
    private final List<VersionFile> versions;
    private final Map<VersionFile, VersionFile.Contents> contents = new HashMap<>();
    private final Supplier<Optional<TableDrop>> unfinishedDrop;

    TableStanding(TableFolder home, String family, Optional<TablePointer> pointer, List<VersionFile> versions) {
        this.home = home;
        this.family = family;
        this.pointer = pointer;
        this.versions = versions;
        unfinishedDrop = Suppliers.memoize(() -> pointer.filter(last -> last.state() == TablePointer.State.DROPPING)
                .map(last -> new TableDrop(home, last))
                .filter(TableDrop::isAnnounced));
    }

    Optional<TablePointer> pointer() {
        return pointer;
    }

    List<VersionFile> versions() {
        return versions;
    }

    String family() {
        return family;
    }

    /** The drop that the pointer has decided, if it has yet to delete the versions in this very folder. */
    Optional<TableDrop> unfinishedDrop() {
        return unfinishedDrop.get();
    }

    boolean holdsTable() {
        return !versions.isEmpty() && !isOfDroppedTable(versions.getLast());
    }

    /** The version to read. It throws if only a catalog service could tell which that is. */
    Optional<VersionFile> current() {
        if (!holdsTable()) {
            return Optional.empty();
        }
        VersionFile last = versions.getLast();
        if (stranger().isPresent()) {
            Optional<VersionFile> own = lastOwn();
            if (own.filter(this::isOutrun).isPresent()) {
                throw undecidable();
            }
            return own.or(() -> Optional.of(onlyHighest()));
        }
        if (lacksLastCommit()) {
            // Reading it fails, as it must. The version before would undo a confirmed write.
            return pointer.map(lost -> VersionFile.numbered(home, lost.version(), false));
        }
        versions.stream().filter(this::isOverwritten).findAny().ifPresent(lost -> {
            throw notSupported("Another program has overwritten " + lost.location()
                    + ", which Weft had committed; to read the table regardless, " + howToName(last));
        });
        // Another program's commit on top of Weft's is read, but not a version of another table that has such a name.
        boolean isAstray = live().filter(own -> last.number() > own.version() && !isOf(own, last))
                .isPresent();
        return isAstray
                ? lastOwn().flatMap(this::read).flatMap(this::latestThatMayBeOf).or(() -> Optional.of(last))
                : Optional.of(last);
    }

    /** Says why a table cannot be read, if the version of its last commit is gone, or another program's is illegible. */
    Optional<String> loss() {
        return pointer.filter(_ -> holdsTable() && stranger().isEmpty() && lacksLastCommit())
                .map(lost -> "Weft committed the version " + lost.version() + " of the table in " + home.location()
                        + ", whose file is gone; put that back, or drop the table, or to read the last that is left, "
                        + howToName(versions.getLast()))
                .or(() -> live().flatMap(own -> current().filter(version -> version.number() > own.version()))
                        .flatMap(this::illegibility));
    }

    private Optional<String> illegibility(VersionFile version) {
        int index = versions.indexOf(version);
        return index > 0 && contentsOf(version) instanceof VersionFile.Contents.Illegible(String reason)
                ? Optional.of("%s is damaged, or of a kind that Weft does not know (%s); to read the one before it, %s"
                        .formatted(version.location(), reason, howToName(versions.get(index - 1))))
                : Optional.empty();
    }

    private Optional<VersionFile> latestThatMayBeOf(TableMetadata table) {
        return versions.reversed().stream()
                .filter(version -> !contentsOf(version).isSurelyNotOf(table))
                .findFirst();
    }

    /** The pointer that the table should have, if Weft committed its latest version and the folder holds no rival of that. */
    Optional<TablePointer> ownPointer() {
        if (!holdsTable() || stranger().isPresent()) {
            return Optional.empty();
        }
        VersionFile last = versions.getLast();
        Optional<TableMetadata> table = read(last);
        if (table.isEmpty() || lacksLastCommit()) {
            // A damaged table can still be dropped.
            return liveHere().filter(own -> own.version() >= last.number());
        }
        boolean isKnown = live().filter(own -> isOf(own, last)).isPresent();
        return table.filter(latest -> home.isAt(latest.location())
                        && (isOwn(last) || (!isKnown && UnstampedTables.areWefts(home.catalog(), versions, latest))))
                .map(latest -> TablePointer.live(
                        FileMark.identityOf(latest),
                        last.number(),
                        Stamp.on(latest).map(Stamp::commit).orElse(""),
                        home.catalog().server()));
    }

    /** Refuses to change a table that is not Weft's alone. */
    TablePointer requireOwn() {
        return ownPointer().orElseThrow(this::refusal);
    }

    Optional<TableMetadata> read(VersionFile version) {
        return contentsOf(version).ifWhole();
    }

    private VersionFile.Contents contentsOf(VersionFile version) {
        return contents.computeIfAbsent(version, _ -> version.read(home.files()));
    }

    /** Whether the files that a version names are gone, as those of a dropped table are. */
    static boolean isHollow(TableFolder home, TableMetadata table) {
        return Optional.ofNullable(table.currentSnapshot())
                .map(Snapshot::manifestListLocation)
                .filter(list -> !home.catalog()
                        .reach(() ->
                                home.files().newInputFile(Location.of(list)).exists()))
                .isPresent();
    }

    private TrinoException refusal() {
        if (!holdsTable()) {
            return dropped(home);
        }
        VersionFile last = versions.getLast();
        if (lastOwn().isPresent()) {
            read(lastOwn().orElseThrow()).ifPresent(home::checkWritesHere);
            VersionFile foreign = versions.reversed().stream()
                    .filter(version -> !version.isByNumber())
                    .findFirst()
                    .or(this::stranger)
                    .orElse(last);
            return notSupported(
                    "Weft did not commit " + foreign.location()
                            + ", so it no longer changes this table; copy it with CREATE TABLE AS, and give tables with several writers to a catalog service");
        }
        if (versions.stream().anyMatch(version -> !version.isByNumber())) {
            return notSupported(
                    "This table belongs to an Iceberg catalog service, which would not see the change; attach that service instead");
        }
        return notSupported(
                "This cluster did not create the table in " + home.location()
                        + ", or did not commit all its versions, so it is read-only here; copy it with CREATE TABLE AS, or attach a catalog service that has it");
    }

    static TrinoException dropped(TableFolder home) {
        return new TrinoException(
                StandardErrorCode.TRANSACTION_CONFLICT,
                "The table in " + home.location() + " was dropped while the statement ran. Nothing was changed");
    }

    /** A version that cannot be part of one line of commits by number: it is a service's, or has the number of another. */
    private Optional<VersionFile> stranger() {
        for (int index = versions.size() - 1; index >= 0; index--) {
            VersionFile version = versions.get(index);
            if (!version.isByNumber()) {
                return Optional.of(version);
            }
            if (index > 0 && versions.get(index - 1).number() == version.number()) {
                return Optional.of(isOwn(version) ? versions.get(index - 1) : version);
            }
        }
        return Optional.empty();
    }

    private VersionFile onlyHighest() {
        VersionFile last = versions.getLast();
        if (versions.stream().allMatch(VersionFile::isByNumber)
                && versions.get(versions.size() - 2).number() < last.number()) {
            return last;
        }
        throw undecidable();
    }

    /** Whether a service, or a writer that has gone its own way, may have a later version of the table with other rows or columns. */
    private boolean isOutrun(VersionFile own) {
        TableMetadata table = read(own).orElseThrow();
        return Stream.concat(
                        versions.reversed().stream()
                                .filter(version -> !version.isByNumber())
                                .limit(1),
                        Stream.of(versions.getLast()).filter(last -> last.number() > own.number()))
                .filter(version -> !contentsOf(version).isSurelyNotOf(table))
                .anyMatch(version -> read(version)
                        .filter(other -> other.schema().sameSchema(table.schema())
                                && Objects.equals(
                                        other.ref(SnapshotRef.MAIN_BRANCH), table.ref(SnapshotRef.MAIN_BRANCH)))
                        .isEmpty());
    }

    private TrinoException undecidable() {
        VersionFile last = versions.getLast();
        return notSupported("Only its catalog service or its writers know which version in " + home.location()
                + " was committed; attach that service instead, or " + howToName(last));
    }

    private String howToName(VersionFile version) {
        return "name the version among this catalog's properties, as in \"%s%s\" = '%s'"
                .formatted(
                        IcebergMetastore.NAMED_VERSION,
                        home.name(),
                        version.location().fileName());
    }

    /** A commit that has found its name taken still has its draft, and one that has met a compressed rival has withdrawn. */
    private boolean isOverwritten(VersionFile version) {
        return liveHere()
                .filter(own -> version.equals(VersionFile.numbered(home, own.version(), false))
                        && isOf(own, version)
                        && !isOwn(version)
                        && !Publication.isPending(home, own))
                .isPresent();
    }

    private Optional<VersionFile> lastOwn() {
        return versions.reversed().stream()
                .filter(version -> version.isByNumber() && isOwn(version))
                .findFirst();
    }

    private boolean isOwn(VersionFile version) {
        Optional<Stamp> stamp = read(version).flatMap(Stamp::on);
        boolean isPointedAt = live().filter(own -> own.version() == version.number()
                        && isOf(own, version)
                        && own.commit().equals(stamp.map(Stamp::commit).orElse("")))
                .isPresent();
        return isPointedAt
                || stamp.filter(own -> own.family().equals(family) && own.version() == version.number())
                        .isPresent();
    }

    /** A catalog that may not write cannot finish a commit, and reads the version before it, as other engines do. */
    private boolean lacksLastCommit() {
        VersionFile last = versions.getLast();
        return liveHere()
                .filter(own -> last.number() < own.version()
                        && isOf(own, last)
                        && !(home.catalog().isReadOnly() && Publication.isPending(home, own)))
                .isPresent();
    }

    /** A version that arrives after its table's drop is hollow. One that someone has put back with its files is a table again. */
    private boolean isOfDroppedTable(VersionFile version) {
        if (pointer.filter(last -> !last.isLive()).isEmpty() || !version.isByNumber()) {
            return false;
        }
        TablePointer dropped = pointer.orElseThrow();
        // A drop deletes its notice after the versions, so that is looked for first.
        boolean isDoomed = unfinishedDrop().isPresent();
        return switch (contentsOf(version)) {
            case VersionFile.Contents.Whole(TableMetadata table) ->
                (isDoomed && isOf(dropped, version))
                        || (isOwn(version) && home.isAt(table.location()) && isHollow(home, table));
            case VersionFile.Contents.Illegible _ -> isDoomed && version.number() <= dropped.version();
            case VersionFile.Contents.Absent _ -> true;
        };
    }

    private boolean isOf(TablePointer table, VersionFile version) {
        return read(version).map(FileMark::identityOf).equals(Optional.of(table.table()));
    }

    private Optional<TablePointer> live() {
        return pointer.filter(TablePointer::isLive);
    }

    /** Only such a pointer shows that the folder has lost a commit. A copy on another server may never have had it. */
    private Optional<TablePointer> liveHere() {
        return live().filter(own -> own.isAbout(home.catalog().server()));
    }

    private static TrinoException notSupported(String message) {
        return new TrinoException(StandardErrorCode.NOT_SUPPORTED, message);
    }
}
