package dev.weft.sql.tables.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weft.cluster.base.Json;
import io.airlift.json.JsonCodec;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.ConnectorViewDefinition.ViewColumn;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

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
     * @param restoredAt tells the table from what it was before a whole restore, which keeps its id and uses its numbers again. Otherwise 0
     */
    record Table(
            String id,
            long definedAt,
            long changedAt,
            int keepVersions,
            TableVersion current,
            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> sameAs,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long restoredAt)
            implements Relation {
        public Table(String id, long definedAt, long changedAt, int keepVersions, TableVersion current) {
            this(id, definedAt, changedAt, keepVersions, current, Optional.empty(), 0);
        }

        public Table restoredAt(long revision) {
            return new Table(id, definedAt, changedAt, keepVersions, current, sameAs, revision);
        }

        /** A table that was restored uses some numbers again, at other times. */
        @Override
        public String content() {
            return sameAs.orElseGet(() -> id + " " + current.number() + " " + current.committedAt());
        }
    }

    /**
     * @param plain the definition in Trino's own JSON, unless it is packed
     * @param textBefore present if {@link EarlierViews} has rewritten it, unless it is packed: the text by which its {@link #content} is still known
     * @param packed those two, as {@link ViewTexts}
     * @param charge what it counts for in the {@link CatalogQuota}. Records before format 6 have none
     * @param bound whether its text fixes all that this release fixes
     */
    @JsonInclude(JsonInclude.Include.NON_ABSENT)
    record View(
            @JsonProperty("definition") Optional<String> plain,
            Optional<String> textBefore,
            Optional<String> packed,
            Optional<Integer> charge,
            boolean bound)
            implements Relation {
        private static final JsonCodec<ConnectorViewDefinition> CODEC =
                JsonCodec.jsonCodec(ConnectorViewDefinition.class);

        public View(String definition) {
            this(Optional.of(definition), Optional.empty(), Optional.empty(), Optional.empty(), false);
        }

        public static View of(ConnectorViewDefinition view) {
            return stored(new ViewTexts(CODEC.toJson(view), Optional.empty()), ViewText.isBound(view.getOriginalSql()));
        }

        /**
         * A view counts for its definition as it was written, which is what a listing holds in memory. What binding adds counts only
         * in a new view, and only as far as it takes room, so that an upgrade fills no catalog.
         */
        private static View stored(ViewTexts texts, boolean bound) {
            ConnectorViewDefinition view = CODEC.fromJson(texts.definition());
            String written = ViewText.asWritten(texts.before().orElse(view.getOriginalSql()));
            int asWritten = Json.write(new ViewTexts(CODEC.toJson(withText(view, written)), Optional.empty()))
                    .length();
            int plain = Json.write(texts).length();
            Optional<String> packed = Optional.of(texts.packed()).filter(bytes -> bytes.length() < plain);
            int room =
                    texts.before().isPresent() ? 0 : packed.map(String::length).orElse(plain);
            return new View(
                    Optional.of(texts.definition()).filter(_ -> packed.isEmpty()),
                    texts.before().filter(_ -> packed.isEmpty()),
                    packed,
                    Optional.of(Math.max(asWritten, room)),
                    bound);
        }

        private ViewTexts texts() {
            return packed.map(ViewTexts::unpacked).orElseGet(() -> new ViewTexts(plain.orElseThrow(), textBefore));
        }

        /** In Trino's own JSON. */
        public String definition() {
            return texts().definition();
        }

        public ConnectorViewDefinition decoded() {
            return CODEC.fromJson(definition());
        }

        /** For listings, since a bound text can be a thousand times as long. */
        public static ConnectorViewDefinition asWritten(ConnectorViewDefinition view) {
            return withText(view, ViewText.asWritten(view.getOriginalSql()));
        }

        @Override
        public String content() {
            ViewTexts texts = texts();
            ConnectorViewDefinition view = CODEC.fromJson(texts.definition());
            List<ViewColumn> columns = view.getColumns().stream()
                    .map(column -> new ViewColumn(column.getName(), column.getType(), Optional.empty()))
                    .toList();
            return CODEC.toJson(changed(
                    view, texts.before().orElse(view.getOriginalSql()), columns, Optional.empty(), view.getOwner()));
        }

        /** The same view, in the form in which this release stores it. */
        View compact() {
            return stored(texts(), bound);
        }

        View boundAs(String text) {
            ViewTexts old = texts();
            ConnectorViewDefinition view = CODEC.fromJson(old.definition());
            return stored(
                    text.equals(view.getOriginalSql())
                            ? old
                            : new ViewTexts(
                                    CODEC.toJson(withText(view, text)),
                                    old.before().or(() -> Optional.of(view.getOriginalSql()))),
                    true);
        }

        public View withComment(Optional<String> comment) {
            return with(view -> changed(view, view.getOriginalSql(), view.getColumns(), comment, view.getOwner()));
        }

        public View withDefiner(Optional<String> definer) {
            return with(view -> changed(view, view.getOriginalSql(), view.getColumns(), view.getComment(), definer));
        }

        public View withColumnComment(String name, Optional<String> comment) {
            return with(view -> changed(
                    view,
                    view.getOriginalSql(),
                    view.getColumns().stream()
                            .map(column -> column.getName().equalsIgnoreCase(name)
                                    ? new ViewColumn(column.getName(), column.getType(), comment)
                                    : column)
                            .toList(),
                    view.getComment(),
                    view.getOwner()));
        }

        private View with(UnaryOperator<ConnectorViewDefinition> change) {
            ViewTexts old = texts();
            return stored(
                    new ViewTexts(CODEC.toJson(change.apply(CODEC.fromJson(old.definition()))), old.before()), bound);
        }

        private static ConnectorViewDefinition withText(ConnectorViewDefinition view, String text) {
            return changed(view, text, view.getColumns(), view.getComment(), view.getOwner());
        }

        private static ConnectorViewDefinition changed(
                ConnectorViewDefinition view,
                String text,
                List<ViewColumn> columns,
                Optional<String> comment,
                Optional<String> definer) {
            return new ConnectorViewDefinition(
                    text,
                    view.getCatalog(),
                    view.getSchema(),
                    columns,
                    comment,
                    definer,
                    view.isRunAsInvoker(),
                    view.getPath());
        }
    }
}
