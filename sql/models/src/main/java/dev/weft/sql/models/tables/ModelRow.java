package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.collect.Maps;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.syntax.ModelPrinter;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelComment;
import dev.weft.training.model.Models;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.MapType;
import io.trino.spi.type.TypeOperators;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A row of {@code system.models}, whose first columns are also those of {@code SHOW MODELS}. */
public final class ModelRow {
    public static final List<ColumnMetadata> SUMMARY = List.of(
            new ColumnMetadata("model", VARCHAR),
            new ColumnMetadata("state", VARCHAR),
            new ColumnMetadata("version", BIGINT),
            new ColumnMetadata("loss", DOUBLE),
            new ColumnMetadata("label", VARCHAR),
            new ColumnMetadata("inputs", BIGINT),
            new ColumnMetadata("outputs", BIGINT),
            new ColumnMetadata("rows_fitted", BIGINT),
            new ColumnMetadata("rows_skipped", BIGINT),
            new ColumnMetadata("created_at", TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("published_version", BIGINT));
    static final List<ColumnMetadata> COLUMNS = Stream.concat(
                    SUMMARY.stream(),
                    Stream.of(
                            new ColumnMetadata("smoothed_loss", DOUBLE),
                            new ColumnMetadata("holdout_loss", DOUBLE),
                            new ColumnMetadata("published_holdout_loss", DOUBLE),
                            new ColumnMetadata("trained_at", TIMESTAMP_TZ_MILLIS),
                            new ColumnMetadata("bytes", BIGINT),
                            new ColumnMetadata("owner", VARCHAR),
                            new ColumnMetadata("task", VARCHAR),
                            new ColumnMetadata("learning_rate", DOUBLE),
                            new ColumnMetadata("batch_size", BIGINT),
                            new ColumnMetadata("options", new MapType(VARCHAR, VARCHAR, new TypeOperators())),
                            new ColumnMetadata("comment", VARCHAR)))
            .toList();

    private ModelRow() {}

    /** Makes a row for each model that the user may know of. */
    public static List<List<Object>> rows(Permissions permissions, List<ColumnMetadata> columns) {
        return Models.all(permissions.snapshot()).stream()
                .filter(permissions::sees)
                .map(model -> values(permissions.snapshot(), model, permissions.seesSourceOf(model)))
                .map(values -> columns.stream()
                        .map(column -> values.get(column.getName()))
                        .toList())
                .toList();
    }

    private static Map<String, Object> values(Snapshot snapshot, Model model, boolean withSource) {
        Map<String, Object> values = new HashMap<>();
        Optional<Version> latest = Versions.latest(snapshot, model);
        String idle = latest.isPresent() ? "trained" : "untrained";
        values.put("model", model.name());
        values.put("state", Jobs.activeOn(snapshot, model).isPresent() ? "training" : idle);
        values.put("inputs", model.inputs().featureWidth());
        values.put("outputs", model.inputs().labelWidth());
        values.put("created_at", model.createdAt());
        values.put("comment", ModelComment.of(snapshot, model).orElse(null));
        values.put("owner", model.definition().source().user());
        values.put("task", model.options().values().get("task"));
        values.put("learning_rate", model.options().learningRate());
        values.put("batch_size", model.options().batchSize());
        latest.ifPresent(version -> {
            values.put("version", version.number());
            values.put("loss", version.loss().orElse(null));
            values.put("smoothed_loss", version.smoothedLoss().orElse(null));
            values.put("holdout_loss", version.lastHeldOutLoss().orElse(null));
            values.put("trained_at", version.committedAt());
            values.put("bytes", version.bytes());
        });
        Versions.published(snapshot, model).ifPresent(version -> {
            values.put("published_version", version.number());
            values.put("published_holdout_loss", version.heldOutLoss().orElse(null));
        });
        if (withSource) {
            values.put("label", model.options().label().orElse(null));
            values.put("rows_fitted", model.inputs().rows());
            values.put("rows_skipped", model.inputs().skippedRows());
            values.put(
                    "options",
                    Maps.transformValues(
                            model.options().values(),
                            value -> value instanceof String text ? text : ModelPrinter.literal(value)));
        }
        return values;
    }
}
