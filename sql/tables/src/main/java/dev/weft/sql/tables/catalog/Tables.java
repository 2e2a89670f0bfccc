package dev.weft.sql.tables.catalog;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.Relation.View;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Reads schemas, tables and views from a snapshot of the catalog. */
public final class Tables {
    /** This schema always exists, and has no record. */
    public static final String DEFAULT_SCHEMA = "main";

    /** The schemas whose tables the system provides. Nothing can be stored in them, and no model can have their names. */
    public static final Set<String> BUILT_IN_SCHEMAS = Set.of(TableFunction.SCHEMA, "information_schema");

    static final String SCHEMAS = "schema/";
    public static final String RELATIONS = "table/";
    static final String HISTORY = "table-version/";

    private Tables() {}

    /**
     * A name in the one form in which it is recorded. Trino passes most names in that form, but some as they were typed,
     * so every key is made through this.
     */
    public static String canonical(String name) {
        return name.toLowerCase(Locale.ENGLISH);
    }

    public static String schemaKey(String schema) {
        return SCHEMAS + escape(schema);
    }

    public static String key(SchemaTableName name) {
        return prefix(name.getSchemaName()) + escape(name.getTableName());
    }

    public static boolean isRelationKey(String key) {
        return key.startsWith(RELATIONS);
    }

    /** The name of the table or view that a key stands for. */
    public static SchemaTableName nameOf(String relationKey) {
        String[] names = relationKey.substring(RELATIONS.length()).split("/");
        return new SchemaTableName(unescape(names[0]), unescape(names[1]));
    }

    public static String prefix(String schema) {
        return RELATIONS + escape(schema) + "/";
    }

    static String historyPrefix(Table table) {
        return HISTORY + table.id() + "/";
    }

    /** The key under which a version is kept once it is no longer the current one. */
    public static String historyKey(Table table, long version) {
        return historyPrefix(table) + "%019d".formatted(version);
    }

    public static boolean schemaExists(Snapshot snapshot, String schema) {
        return canonical(schema).equals(DEFAULT_SCHEMA)
                || snapshot.get(schemaKey(schema)).isPresent();
    }

    public static List<String> schemas(Snapshot snapshot) {
        return Stream.concat(
                        Stream.of(DEFAULT_SCHEMA),
                        snapshot.scan(SCHEMAS).stream().map(Tables::lastName))
                .toList();
    }

    public static Map<SchemaTableName, Relation> relations(Snapshot snapshot, String schema) {
        Map<SchemaTableName, Relation> relations = new LinkedHashMap<>();
        for (Entry entry : snapshot.scan(prefix(schema))) {
            relations.put(new SchemaTableName(schema, lastName(entry)), entry.as(Relation.class));
        }
        return relations;
    }

    /** The tables of all schemas. */
    public static Map<SchemaTableName, Table> all(Snapshot snapshot) {
        Map<SchemaTableName, Table> tables = new LinkedHashMap<>();
        for (Entry entry : snapshot.scan(RELATIONS)) {
            if (entry.as(Relation.class) instanceof Table table) {
                tables.put(nameOf(entry.key()), table);
            }
        }
        return tables;
    }

    /** How long a loop that visits every table pauses, so that its cost does not grow with their number. */
    public static Duration pauseBetweenVisits(Snapshot snapshot) {
        return Duration.ofMillis(Math.max(1000, snapshot.scan(RELATIONS).size()));
    }

    public static Optional<Relation> relation(Snapshot snapshot, SchemaTableName name) {
        return snapshot.get(key(name), Relation.class);
    }

    public static Optional<Table> table(Snapshot snapshot, SchemaTableName name) {
        return relation(snapshot, name).filter(Table.class::isInstance).map(Table.class::cast);
    }

    public static Optional<View> view(Snapshot snapshot, SchemaTableName name) {
        return relation(snapshot, name).filter(View.class::isInstance).map(View.class::cast);
    }

    static String escape(String name) {
        return canonical(name).replace("%", "%25").replace("/", "%2F");
    }

    static String lastName(Entry entry) {
        return unescape(entry.key().substring(entry.key().lastIndexOf('/') + 1));
    }

    static String unescape(String name) {
        return name.replace("%2F", "/").replace("%25", "%");
    }
}
