package dev.weft.sql.tables.catalog;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.airlift.json.JsonCodec;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.ConnectorViewDefinition.ViewColumn;
import java.util.List;
import java.util.Optional;

/** What a name in a schema stands for. The names of the kinds carry the version of their format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Relation.Table.class, name = "table-1"),
    @JsonSubTypes.Type(value = Relation.View.class, name = "view-1")
})
public sealed interface Relation {
    /**
     * @param id survives renaming and replacing
     * @param definedAt the version that last created or replaced the table; files written for an earlier one do not fit
     * @param changedAt the last version that updated, merged or deleted rows, or 0
     * @param keepVersions how many versions stay readable, counting the current one
     */
    record Table(String id, long definedAt, long changedAt, int keepVersions, TableVersion current)
            implements Relation {}

    /** @param definition in Trino's own JSON */
    record View(String definition) implements Relation {
        private static final JsonCodec<ConnectorViewDefinition> CODEC =
                JsonCodec.jsonCodec(ConnectorViewDefinition.class);

        public static View of(ConnectorViewDefinition view) {
            return new View(CODEC.toJson(view));
        }

        public ConnectorViewDefinition decoded() {
            return CODEC.fromJson(definition);
        }

        public View withComment(Optional<String> comment) {
            return with(decoded().getColumns(), comment, decoded().getOwner());
        }

        public View withDefiner(Optional<String> definer) {
            return with(decoded().getColumns(), decoded().getComment(), definer);
        }

        public View withColumnComment(String name, Optional<String> comment) {
            return with(
                    decoded().getColumns().stream()
                            .map(column -> column.getName().equalsIgnoreCase(name)
                                    ? new ViewColumn(column.getName(), column.getType(), comment)
                                    : column)
                            .toList(),
                    decoded().getComment(),
                    decoded().getOwner());
        }

        private View with(List<ViewColumn> columns, Optional<String> comment, Optional<String> definer) {
            ConnectorViewDefinition old = decoded();
            return of(new ConnectorViewDefinition(
                    old.getOriginalSql(),
                    old.getCatalog(),
                    old.getSchema(),
                    columns,
                    comment,
                    definer,
                    old.isRunAsInvoker(),
                    old.getPath()));
        }
    }
}
