package dev.weft.sql.io.backup;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Belongings;
import dev.weft.sql.tables.catalog.ListingName;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.job.records.NamedRecord;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import io.trino.spi.connector.SchemaTableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * One table, view or model of a backup. It comes back as a new object, with an id of its own, so the original may still exist beside it.
 *
 * @param key of its record in the backup
 * @param newKey of its record in this cluster, which must be free
 */
public record RestoredPart(String key, String newKey) implements RestoreRules.Place {
    /** Where the records lie that belong to an object by its id. These are the lists by which a drop deletes them. */
    private record ById(String id, List<String> prefixes) {
        /** A view has no id. */
        static Optional<ById> of(Put own) {
            if (isModel(own.key())) {
                Model model = Json.read(own.json(), Model.class);
                return Optional.of(new ById(model.id(), Versions.prefixes(model)));
            }
            return Json.read(own.json(), Relation.class) instanceof Relation.Table table
                    ? Optional.of(new ById(table.id(), Belongings.prefixesOf(table)))
                    : Optional.empty();
        }
    }

    public static RestoredPart table(SchemaTableName name, SchemaTableName newName) {
        return new RestoredPart(Tables.key(name), Tables.key(newName));
    }

    public static RestoredPart model(String name, String newName) {
        return new RestoredPart(Models.key(name), Models.key(newName));
    }

    String describe() {
        return describe(key) + (key.equals(newKey) ? "" : " as '%s'".formatted(nameOf(newKey)));
    }

    /** Picks its records from a backup's, and gives them its new name and id. */
    List<Put> among(List<Put> records, String time) {
        Put own = records.stream()
                .filter(record -> record.key().equals(key))
                .findFirst()
                .orElseThrow(() -> new ClusterException("The backup of %s has no %s".formatted(time, describe(key))));
        String newId = UUID.randomUUID().toString();
        ById parts = ById.of(own).orElse(new ById(newId, List.of()));
        String id = parts.id();
        Map<String, String> newKeys = new HashMap<>(Map.of(key, newKey, Rights.key(key), Rights.key(newKey)));
        if (isModel(key)) {
            Stream.of(NamedRecord.values())
                    .filter(NamedRecord::isRestored)
                    .forEach(kind -> newKeys.put(kind.key(nameOf(key)), kind.key(nameOf(newKey))));
        }
        List<Put> picked = records.stream()
                .filter(record -> newKeys.containsKey(record.key())
                        || parts.prefixes().stream().anyMatch(record.key()::startsWith))
                .map(record -> new Put(
                        newKeys.getOrDefault(record.key(), record.key().replace(id, newId)),
                        record.json().replace('"' + id + '"', '"' + newId + '"'),
                        record.roots()))
                .toList();
        if (!isModel(key)) {
            return picked;
        }
        String recipes =
                Versions.recipePrefix(Json.read(own.json(), Model.class)).replace(id, newId);
        return picked.stream().map(record -> renamed(record, recipes)).toList();
    }

    private Put renamed(Put record, String recipes) {
        if (record.key().equals(newKey)) {
            return new Put(newKey, Json.write(renamed(Json.read(record.json(), Model.class))), record.roots());
        }
        if (record.key().startsWith(recipes)) {
            TrainingRecipe recipe = Json.read(record.json(), TrainingRecipe.class);
            return new Put(record.key(), Json.write(recipe.withModel(renamed(recipe.model()))), record.roots());
        }
        if (record.key().startsWith(Versions.PREFIX)) {
            Version version = Json.read(record.json(), Version.class);
            return new Put(record.key(), Json.write(version.ofRenamed(nameOf(key), nameOf(newKey))), record.roots());
        }
        return record;
    }

    private Model renamed(Model model) {
        return new Model(nameOf(newKey), model.id(), model.createdAt(), model.definition(), model.inputs());
    }

    @Override
    public Transaction.Builder requireFree(Transaction.Builder change) {
        // A model is a schema too.
        String schema = isModel(newKey) ? nameOf(newKey) : Tables.nameOf(newKey).getSchemaName();
        boolean schemaExists = Tables.schemaExists(change.snapshot(), schema);
        String name = isModel(newKey) ? schema : Tables.nameOf(newKey).getTableName();
        if (!key.equals(newKey) && !name.matches("[a-z_][a-z0-9_]{0,127}")) {
            throw new ClusterException("A new name may have only letters, digits and underscores");
        }
        if (change.snapshot().get(newKey).isPresent()
                || (isModel(newKey) && (schemaExists || Tables.BUILT_IN_SCHEMAS.contains(schema)))) {
            throw new ClusterException("The name '%s' is taken, and nothing was restored; give another with --as"
                    .formatted(nameOf(newKey)));
        }
        if (!isModel(newKey) && !schemaExists) {
            throw new ClusterException(
                    "Schema '%s' does not exist; create it, or name another with --as".formatted(schema));
        }
        if (!isModel(newKey)) {
            ListingName.objection(change, Tables.nameOf(newKey), /* toATable= */ true)
                    .ifPresent(reason -> {
                        throw new ClusterException(reason);
                    });
        }
        return change.requireAbsent(newKey).requireUnchanged(Tables.schemaKey(schema));
    }

    private static boolean isModel(String key) {
        return key.startsWith(Models.PREFIX);
    }

    private static String nameOf(String key) {
        return isModel(key)
                ? key.substring(Models.PREFIX.length())
                : Tables.nameOf(key).toString();
    }

    private static String describe(String key) {
        return "%s '%s'".formatted(isModel(key) ? "model" : "table", nameOf(key));
    }
}
