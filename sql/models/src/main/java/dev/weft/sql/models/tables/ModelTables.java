package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.sql.models.input.UserErrors;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.store.Store;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.Tags;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.ArrayType;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * A schema for each model. All of a statement's tables come from its one snapshot, and so from one version of each model,
 * whose files the snapshot keeps readable.
 */
public final class ModelTables implements TableProvider {
    private static final String OPTIMIZER_STATE = "optimizer_state";
    private static final List<String> OF_EVERY_MODEL = List.of("versions", "history", "inputs", "input_columns");

    /** The tables that read a file which the model's own record keeps alive. */
    private static final List<String> OF_THE_ENCODING = List.of("inputs", "input_columns");

    private static final List<ColumnMetadata> VERSIONS = List.of(
            new ColumnMetadata("version", BIGINT),
            new ColumnMetadata("committed_at", TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("fingerprint", VARCHAR),
            new ColumnMetadata("min_copies", BIGINT),
            new ColumnMetadata("source_snapshots", new ArrayType(VARCHAR)),
            new ColumnMetadata("source_time", TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("learning_rate", DOUBLE),
            new ColumnMetadata("loss", DOUBLE),
            new ColumnMetadata("bytes", BIGINT),
            new ColumnMetadata("job_id", BIGINT),
            new ColumnMetadata("holdout_loss", DOUBLE),
            new ColumnMetadata("best_version", BIGINT),
            new ColumnMetadata("stopped_early", BOOLEAN),
            new ColumnMetadata("smoothed_loss", DOUBLE),
            new ColumnMetadata("tags", new ArrayType(VARCHAR)),
            new ColumnMetadata("ends_job", BOOLEAN),
            new ColumnMetadata("restored_from", BIGINT),
            new ColumnMetadata("cloned_from", VARCHAR),
            new ColumnMetadata("widened_from", BIGINT),
            new ColumnMetadata("refitted_from", BIGINT),
            new ColumnMetadata("promoted_from", VARCHAR));

    private static final List<ColumnMetadata> INPUTS = List.of(
            new ColumnMetadata("position", BIGINT),
            new ColumnMetadata("column_name", VARCHAR),
            new ColumnMetadata("category", VARCHAR),
            new ColumnMetadata("mean", DOUBLE),
            new ColumnMetadata("scale", DOUBLE));

    private final Store store;

    public ModelTables(Store store) {
        this.store = store;
    }

    @Override
    public String name() {
        return "models";
    }

    @Override
    public List<String> schemas(StatementScope scope) {
        return Models.all(scope.snapshot()).stream().map(Model::name).toList();
    }

    @Override
    public boolean lists(StatementScope scope, String schema) {
        return !schema.equals(TableFunction.SCHEMA)
                && Models.find(scope.snapshot(), schema).isPresent();
    }

    @Override
    public List<String> tables(StatementScope scope, String schema) {
        Snapshot snapshot = scope.snapshot();
        Model model = Models.get(snapshot, schema);
        return tablesOf(Versions.latest(snapshot, model)
                .map(latest -> Versions.definedFor(snapshot, model, latest))
                .orElse(model));
    }

    /** Refuses a program whose state could not be read, because another table has its name. */
    public static void checkNames(Model model) {
        Stream.concat(slotsOf(model), keyedSlotsOf(model))
                .map(slot -> slot.family().toLowerCase(Locale.ROOT))
                .filter(name -> name.equals(OPTIMIZER_STATE) || OF_EVERY_MODEL.contains(name))
                .findFirst()
                .ifPresent(name -> {
                    throw ModelException.invalid(
                            "The state '%s' needs another name: models have a table of that one", name);
                });
        keyedSlotsOf(model)
                .filter(keyed -> keyed.indices().size() > 1
                        || slotsOf(model).anyMatch(slot -> slot.family().equals(keyed.family())))
                .findFirst()
                .ifPresent(slot -> {
                    throw ModelException.invalid(
                            "The state '%s' has key_space rows, so all tables of that name must, with at most one index after the iteration",
                            slot.family());
                });
    }

    private static List<String> tablesOf(Model model) {
        Stream<String> optimizer = model.options().optimization().map(_ -> OPTIMIZER_STATE).stream();
        return Stream.of(
                        slotsOf(model).map(slot -> tableOf(model, slot)),
                        keyedSlotsOf(model).map(Slot::family),
                        optimizer,
                        OF_EVERY_MODEL.stream())
                .flatMap(names -> names)
                .distinct()
                .toList();
    }

    private static Stream<Slot> keyedSlotsOf(Model model) {
        return model.program().keyedTables().stream().flatMap(table -> table.slots().stream());
    }

    private static Stream<Slot> slotsOf(Model model) {
        Program program = model.program();
        return Stream.of(program.step(0), program.step(program.steadyFrom()))
                .flatMap(step -> step.state().keySet().stream());
    }

    /**
     * The table that shows a family of the state. A program without MINIMIZE names its state as it likes, so there only
     * the standard network's names count as moments.
     */
    private static String tableOf(Model model, Slot slot) {
        return BlockTable.Moment.of(slot)
                        .filter(_ -> model.optimizerState().contains(slot.family()))
                        .isPresent()
                ? OPTIMIZER_STATE
                : slot.family().toLowerCase(Locale.ROOT);
    }

    @Override
    public Optional<ProvidedTable> table(StatementScope scope, SchemaTableName name, OptionalLong asOf) {
        Snapshot snapshot = scope.snapshot();
        Model current = Models.get(snapshot, name.getSchemaName());
        Optional<Version> version = UserErrors.reported(() -> asOf.isPresent()
                ? Optional.of(Versions.get(snapshot, current, new VersionSelector.Numbered(asOf.getAsLong())))
                : Versions.latest(snapshot, current));
        Model model = version.map(found -> Versions.definedFor(snapshot, current, found))
                .orElse(current);
        if (!tablesOf(model).contains(name.getTableName())) {
            return Optional.empty();
        }
        version.ifPresent(found -> scope.noteRead(Versions.key(model, found.number())));
        if (OF_THE_ENCODING.contains(name.getTableName())) {
            scope.noteRead(Models.key(model.name()));
        }
        long number = version.map(Version::number).orElse(-1L);
        return Optional.of(
                switch (name.getTableName()) {
                    case "versions" -> new ProvidedTable.Computed(VERSIONS, _ -> versions(snapshot, model, number));
                    case "inputs" -> new ProvidedTable.Computed(INPUTS, _ -> inputs(model));
                    case "input_columns" ->
                        new ProvidedTable.Computed(
                                InputColumnRow.COLUMNS, _ -> InputColumnRow.rows(model.encoding(store)));
                    case "history" ->
                        HistoryTable.of(
                                store,
                                contentsOf(version).history(),
                                Math.max(0, number),
                                model.options().batchSize());
                    default -> blocks(model, name.getTableName(), number, contentsOf(version));
                });
    }

    @Override
    public OptionalLong versionTagged(StatementScope scope, String schema, String tag) {
        Model model = Models.get(scope.snapshot(), schema);
        return UserErrors.reported(
                () -> OptionalLong.of(Versions.get(scope.snapshot(), model, new VersionSelector.Tagged(tag))
                        .number()));
    }

    private VersionManifest contentsOf(Optional<Version> version) {
        return version.map(found -> VersionManifest.read(store, found.manifest()))
                .orElseGet(() -> VersionManifest.of(List.of(), LossHistory.EMPTY));
    }

    private ProvidedTable blocks(Model model, String table, long version, VersionManifest versionManifest) {
        if (keyedSlotsOf(model).anyMatch(slot -> slot.family().equals(table))) {
            return KeyedRowsTable.of(
                    store,
                    version,
                    versionManifest.shards(),
                    slot -> slot.family().equals(table));
        }
        boolean manyIndices = slotsOf(model)
                .anyMatch(slot ->
                        tableOf(model, slot).equals(table) && slot.indices().size() > 1);
        List<ColumnMetadata> plain = manyIndices ? BlockTable.INDEXED_COLUMNS : BlockTable.COLUMNS;
        return BlockTable.of(
                store,
                table.equals(OPTIMIZER_STATE) ? BlockTable.OPTIMIZER_COLUMNS : plain,
                version,
                versionManifest.tiles().stream()
                        .filter(tile -> tableOf(model, tile.slot()).equals(table))
                        .toList());
    }

    private static List<List<Object>> versions(Snapshot snapshot, Model model, long upTo) {
        Tags tags = Tags.of(snapshot, model);
        return Versions.all(snapshot, model).stream()
                .filter(version -> version.number() <= upTo)
                .map(version -> {
                    TrainingRecipe recipe = Versions.recipeOf(snapshot, model, version);
                    return Arrays.<Object>asList(
                            version.number(),
                            version.committedAt(),
                            version.fingerprint(),
                            (long) version.minCopies(),
                            recipe.source().tables(),
                            Instant.ofEpochMilli(recipe.source().timeMillis()),
                            recipe.model().options().learningRate(),
                            version.loss().map(Float::doubleValue).orElse(null),
                            version.bytes(),
                            Jobs.idOfMaker(snapshot, model, version).orElse(null),
                            version.heldOutLoss().map(Float::doubleValue).orElse(null),
                            version.trend().map(HoldoutTrend::bestVersion).orElse(null),
                            version.stoppedEarly(),
                            version.smoothedLoss().orElse(null),
                            tags.on(version.number()),
                            version.endsJob(),
                            version.madeFrom(model.name(), Version.Origin.Kind.COPIED)
                                    .orElse(null),
                            version.origin()
                                    .filter(origin -> origin.kind() != Version.Origin.Kind.PROMOTED)
                                    .map(Version.Origin::model)
                                    .filter(name -> !name.equals(model.name()))
                                    .orElse(null),
                            version.madeFrom(model.name(), Version.Origin.Kind.WIDENED)
                                    .orElse(null),
                            version.madeFrom(model.name(), Version.Origin.Kind.REFITTED)
                                    .orElse(null),
                            version.origin()
                                    .filter(origin -> origin.kind() == Version.Origin.Kind.PROMOTED)
                                    .map(origin -> origin.model() + "@" + origin.version())
                                    .orElse(null));
                })
                .toList();
    }

    private List<List<Object>> inputs(Model model) {
        return model.encoding(store).inputs().stream()
                .map(input -> Arrays.<Object>asList(
                        (long) input.position(),
                        input.column(),
                        input.category().orElse(null),
                        input.mean(),
                        input.scale()))
                .toList();
    }

    @Override
    public ConnectorPageSource read(String payload, List<ColumnMetadata> columns, TupleDomain<String> predicate) {
        return switch (Json.read(payload, VersionScan.class)) {
            case VersionScan.Blocks blocks -> BlockTable.read(store, blocks, columns, predicate);
            case VersionScan.Rows rows -> KeyedRowsTable.read(store, rows, columns);
            case VersionScan.Losses losses -> HistoryTable.read(store, losses, columns);
        };
    }
}
