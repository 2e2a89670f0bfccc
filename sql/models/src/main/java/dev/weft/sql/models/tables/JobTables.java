package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.language.Slot;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.SystemTables;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.training.job.TrainingService;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.version.StoredRun;
import dev.weft.training.version.StoredShard;
import dev.weft.training.version.StoredTile;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.ArrayType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;

/** The tables about training in the schema {@code system}: {@code models}, {@code jobs}, {@code trials}, {@code placement}, {@code iterations}, {@code traffic} and {@code trace}. */
public final class JobTables implements SystemTables {
    private static final List<ColumnMetadata> PLACEMENT = List.of(
            new ColumnMetadata("model", VARCHAR),
            new ColumnMetadata("version", BIGINT),
            new ColumnMetadata("family", VARCHAR),
            new ColumnMetadata("layer", BIGINT),
            new ColumnMetadata("row_offset", BIGINT),
            new ColumnMetadata("col_offset", BIGINT),
            new ColumnMetadata("rows", BIGINT),
            new ColumnMetadata("cols", BIGINT),
            new ColumnMetadata("bytes", BIGINT),
            new ColumnMetadata("file", VARCHAR),
            new ColumnMetadata("nodes", new ArrayType(VARCHAR)),
            new ColumnMetadata("machines", new ArrayType(VARCHAR)));

    private final Catalog catalog;
    private final Store store;
    private final TrainingService trainingService;
    private final Access access;

    public JobTables(Catalog catalog, Store store, TrainingService trainingService, Access access) {
        this.access = access;
        this.catalog = catalog;
        this.store = store;
        this.trainingService = trainingService;
    }

    @Override
    public String name() {
        return "jobs";
    }

    @Override
    public Map<String, Function<StatementScope, ProvidedTable>> byName() {
        return Map.of(
                "models",
                scope -> new ProvidedTable.Computed(
                        ModelRow.COLUMNS, _ -> ModelRow.rows(access.permissions(scope), ModelRow.COLUMNS)),
                "jobs",
                scope -> new ProvidedTable.Computed(JobRow.COLUMNS, _ -> jobs(scope)),
                "trials",
                scope -> new ProvidedTable.Computed(
                        TrialsTable.COLUMNS, _ -> TrialsTable.rows(access.permissions(scope))),
                "placement",
                scope -> new ProvidedTable.Computed(
                        PLACEMENT, predicate -> placement(access.permissions(scope), predicate)),
                "trace",
                scope -> TraceTable.of(() ->
                        access.permissions(scope.user()).isAdministrator() ? trainingService.tracedNodes() : List.of()),
                "iterations",
                scope -> IterationsTable.of(trainingService, () -> access.permissions(scope)),
                "traffic",
                scope -> TrafficTable.of(trainingService, () -> access.permissions(scope)));
    }

    @Override
    public ConnectorPageSource read(String payload, List<ColumnMetadata> columns, TupleDomain<String> predicate) {
        return TraceTable.read(trainingService, payload, columns);
    }

    /** The latest job of each model that the predicate admits, if the user may see it. */
    static List<Job> latestJobs(Permissions permissions, TupleDomain<String> predicate) {
        Map<String, Job> latest = new TreeMap<>();
        Jobs.all(permissions.snapshot()).forEach(job -> latest.put(job.terms().model(), job));
        return latest.values().stream()
                .filter(job -> Predicates.admits(predicate, "model", job.terms().model()) && permissions.sees(job))
                .toList();
    }

    /** This table must answer when nothing else does, so without a majority it shows what the gateway last knew. */
    private List<List<Object>> jobs(StatementScope scope) {
        Snapshot snapshot;
        try {
            snapshot = scope.snapshot();
        } catch (TrinoException e) {
            if (!(e.getCause() instanceof CatalogUnavailable unavailable)) {
                throw e;
            }
            return rows(
                    access.permissions(scope.user(), catalog.latest()),
                    _ -> JobStatus.stalled(unavailable.getMessage()));
        }
        boolean active = Jobs.all(snapshot).stream().anyMatch(Job::isActive);
        return rows(access.permissions(scope), active ? trainingService.statuses() : _ -> JobStatus.busy("idle"));
    }

    private List<List<Object>> rows(Permissions permissions, LongFunction<JobStatus> statuses) {
        Snapshot snapshot = permissions.snapshot();
        return Jobs.all(snapshot).stream()
                .filter(permissions::sees)
                .map(job -> SourceCounts.after(
                        JobRow.censored(
                                job.isActive()
                                        ? JobRow.active(job, snapshot, statuses.apply(job.id()), catalog.now())
                                        : JobRow.ended(job),
                                () -> permissions.seesSourceOf(job)),
                        Optional.of(job),
                        permissions::seesInputsOf))
                .toList();
    }

    private List<List<Object>> placement(Permissions permissions, TupleDomain<String> predicate) {
        Snapshot snapshot = permissions.snapshot();
        List<List<Object>> rows = new ArrayList<>();
        for (Model model :
                Models.all(snapshot).stream().filter(permissions::sees).toList()) {
            for (Version version : Versions.all(snapshot, model)) {
                if (Predicates.admits(predicate, "model", model.name())
                        && Predicates.admits(predicate, "version", version.number(), version.number())) {
                    VersionManifest versionManifest = VersionManifest.read(store, version.manifest());
                    Map<FileRef, List<Member>> holders = store.locate(versionManifest.stateFiles());
                    for (StoredShard shard : versionManifest.shards()) {
                        shard.runs()
                                .forEach(run -> shard.slots()
                                        .forEach(slot -> rows.add(
                                                row(model, version, shard, run, slot, holders.get(run.file())))));
                    }
                    versionManifest
                            .tiles()
                            .forEach(tile -> rows.add(row(model, version, tile, holders.get(tile.file()))));
                }
            }
        }
        return rows;
    }

    private static List<Object> row(Model model, Version version, StoredTile tile, List<Member> holders) {
        return Arrays.asList(
                model.name(),
                version.number(),
                tile.slot().family(),
                BlockTable.layerOf(tile.slot()),
                (long) tile.rect().rows().from(),
                (long) tile.rect().cols().from(),
                (long) tile.rect().rows().length(),
                (long) tile.rect().cols().length(),
                tile.rect().bytes(),
                tile.file().toString(),
                holders.stream().map(Member::id).toList(),
                holders.stream().map(Member::machine).toList());
    }

    /**
     * The row of {@code system.placement} for a {@link StoredRun}. Its keys are scattered over the table, so it has no
     * offset.
     */
    private static List<Object> row(
            Model model, Version version, StoredShard shard, StoredRun run, Slot slot, List<Member> holders) {
        long cols = shard.columnsOf(slot).length();
        return Arrays.asList(
                model.name(),
                version.number(),
                slot.family(),
                BlockTable.layerOf(slot),
                null,
                0L,
                run.rows(),
                cols,
                run.rows() * cols * Float.BYTES,
                run.file().toString(),
                holders.stream().map(Member::id).toList(),
                holders.stream().map(Member::machine).toList());
    }
}
