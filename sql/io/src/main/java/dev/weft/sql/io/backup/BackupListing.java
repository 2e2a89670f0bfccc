package dev.weft.sql.io.backup;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.SetBack;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.access.ContentAge;
import dev.weft.sql.tables.catalog.TableHistory;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.group.CopyGroup;
import dev.weft.training.job.records.JobDrawings;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.Searches;
import dev.weft.training.model.Models;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the catalog held at one moment, except for the records that describe the cluster itself. Of those only each
 * {@link SetBack} stays, without which the tables' dates would mislead. The records' roots lead to every file.
 *
 * @param copies how many copies the files of each copy group had
 */
public record BackupListing(
        String cluster, long revision, Instant takenAt, List<Put> records, Map<Integer, Integer> copies) {
    /**
     * The prefixes of the records that describe the cluster. Anything else is backed up, so that a new kind of record
     * is never forgotten.
     */
    private static final List<String> OF_THE_CLUSTER = Stream.concat(
                    Stream.of(
                            "cluster/",
                            "seat/",
                            "member/",
                            "away/",
                            "store/",
                            "job/",
                            JobDrawings.PREFIX,
                            "hold/",
                            "costs",
                            "restore/",
                            "committing/"),
                    Searches.TRIAL_PREFIXES.stream())
            .toList();

    static BackupListing of(String cluster, Store store, Snapshot snapshot, Instant now) {
        List<Put> records = TableHistory.backedUp(store, snapshot).stream()
                .filter(entry -> !isOfTheCluster(entry.key()) || entry.key().startsWith(SetBack.PREFIX))
                .map(entry -> new Put(entry.key(), entry.json(), entry.roots()))
                .toList();
        Map<Integer, Integer> copies = snapshot.scan(CopyGroup.PREFIX, CopyGroup.class).stream()
                .collect(Collectors.toMap(CopyGroup::id, CopyGroup::copies));
        return new BackupListing(cluster, snapshot.revision(), now, records, copies);
    }

    static boolean isOfTheCluster(String key) {
        return OF_THE_CLUSTER.stream().anyMatch(key::startsWith);
    }

    /** The steps back of the clock, under new keys, since a record that is written again applies only to later changes. */
    List<Put> setBacks() {
        return records.stream()
                .filter(record -> record.key().startsWith(SetBack.PREFIX))
                .map(Put::json)
                .distinct()
                .map(json -> new Put(SetBack.PREFIX + UUID.randomUUID(), json, List.of()))
                .toList();
    }

    public List<FileRef> roots() {
        return records.stream()
                .flatMap(record -> record.roots().stream())
                .distinct()
                .map(FileRef::parse)
                .toList();
    }

    public BackupListing renamed(FileRefRewriter fileRefRewriter) {
        return new BackupListing(
                cluster,
                revision,
                takenAt,
                ContentAge.withModelsDated(records).stream()
                        .map(fileRefRewriter::of)
                        .toList(),
                copies);
    }

    /** The same records for a cluster in which some files got only so many copies, which its versions must then say. */
    BackupListing onAtMost(int machines) {
        return new BackupListing(
                cluster,
                revision,
                takenAt,
                records.stream().map(record -> onAtMost(machines, record)).toList(),
                copies);
    }

    private static Put onAtMost(int machines, Put record) {
        if (!record.key().startsWith(Versions.PREFIX)) {
            return record;
        }
        Version version = Json.read(record.json(), Version.class);
        int copies = Math.min(Math.max(version.minCopies(), Jobs.MACHINES_PER_BLOCK_MIN), machines);
        return copies == version.minCopies()
                ? record
                : new Put(record.key(), Json.write(version.withFiles(version.manifest(), copies)), record.roots());
    }

    BackupListing withRecords(List<Put> others) {
        return new BackupListing(cluster, revision, takenAt, others, copies);
    }

    boolean hasVersions() {
        return count(Versions.PREFIX) > 0;
    }

    public BackupListing without(String key) {
        return new BackupListing(
                cluster,
                revision,
                takenAt,
                records.stream().filter(record -> !record.key().equals(key)).toList(),
                copies);
    }

    /** These records with an earlier backup's of one version, if it has that very version, in whichever files. */
    public Optional<BackupListing> withVersionOf(BackupListing earlier, String key) {
        Put own = find(key).orElseThrow();
        return earlier.find(key).filter(saved -> isSameVersion(own, saved)).map(this::with);
    }

    /** These records, with this one in place of the one that has its key. */
    BackupListing with(Put other) {
        return withRecords(records.stream()
                .map(record -> record.key().equals(other.key()) ? other : record)
                .toList());
    }

    Optional<Put> find(String key) {
        return records.stream().filter(record -> record.key().equals(key)).findFirst();
    }

    private static boolean isSameVersion(Put one, Put other) {
        Version first = Json.read(one.json(), Version.class);
        Version second = Json.read(other.json(), Version.class);
        return first.fingerprint().equals(second.fingerprint())
                && first.committedAt().equals(second.committedAt());
    }

    public String summary() {
        return "tables and views: %d; models: %d".formatted(count("table/"), count(Models.PREFIX));
    }

    private long count(String prefix) {
        return records.stream()
                .filter(record -> record.key().startsWith(prefix))
                .count();
    }
}
