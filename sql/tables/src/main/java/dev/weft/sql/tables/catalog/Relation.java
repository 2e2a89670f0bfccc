package dev.weft.sql.tables.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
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
    /** A text that two states of a relation share only if a query finds the same in both. Comments and merged files leave it as it is. */
    String content();

    /**
     * @param id survives renaming and replacing
     * @param definedAt the version that last created or replaced the table; files written for an earlier one do not fit
     * @param changedAt the last version that updated, merged or deleted rows, or 0
     * @param keepVersions how many versions stay readable, counting the current one
     * @param sameAs present if the latest versions have only set comments: the {@link #content} of the one before them
     */
    record Table(
            String id,
            long definedAt,
            long changedAt,
            int keepVersions,
            TableVersion current,
            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> sameAs)
            implements Relation {
        public Table(String id, long definedAt, long changedAt, int keepVersions, TableVersion current) {
            this(id, definedAt, changedAt, keepVersions, current, Optional.empty());
        }

        /** A table that was restored uses some numbers again, at other times. */
        @Override
        public String content() {
            return sameAs.orElseGet(() -> id + " " + current.number() + " " + current.committedAt());
        }
    }

    /**
     * @param definition in Trino's own JSON
     * @param textBefore present if {@link EarlierViews} has bound it: the text by which its {@link #content} is still known
     */
    record View(
            String definition,
            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> textBefore) implements Relation {
        private static final JsonCodec<ConnectorViewDefinition> CODEC =
                JsonCodec.jsonCodec(ConnectorViewDefinition.class);

        public View(String definition) {
            this(definition, Optional.empty());
        }

        public static View of(ConnectorViewDefinition view) {
            return new View(CODEC.toJson(view));
        }

        public ConnectorViewDefinition decoded() {
            return CODEC.fromJson(definition);
        }

        @Override
        public String content() {
            ConnectorViewDefinition view = decoded();
            List<ViewColumn> columns = view.getColumns().stream()
                    .map(column -> new ViewColumn(column.getName(), column.getType(), Optional.empty()))
                    .toList();
            return with(textBefore.orElse(view.getOriginalSql()), columns, Optional.empty(), view.getOwner())
                    .definition;
        }

        View boundAs(String text) {
            ConnectorViewDefinition old = decoded();
            return new View(
                    with(text, old.getColumns(), old.getComment(), old.getOwner()).definition,
                    Optional.of(old.getOriginalSql()));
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
            return with(decoded().getOriginalSql(), columns, comment, definer);
        }

        private View with(String text, List<ViewColumn> columns, Optional<String> comment, Optional<String> definer) {
            ConnectorViewDefinition old = decoded();
            return new View(
                    CODEC.toJson(new ConnectorViewDefinition(
                            text,
                            old.getCatalog(),
                            old.getSchema(),
                            columns,
                            comment,
                            definer,
                            old.isRunAsInvoker(),
                            old.getPath())),
                    textBefore);
        }
    }
}
