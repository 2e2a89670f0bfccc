package dev.weft.sql.tables.connector.metadata;

import static io.trino.spi.StandardErrorCode.ALREADY_EXISTS;
import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.access.RightsMetadata;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.DroppedQuota;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableColumn;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.NameResolver;
import dev.weft.sql.tables.connector.scope.ResolvedTable;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ColumnPosition;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.SaveMode;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.ViewNotFoundException;
import io.trino.spi.security.PrincipalType;
import io.trino.spi.security.TrinoPrincipal;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The statements that create, alter and drop schemas, tables and views, and write no rows. Each ends in one commit. */
abstract class DefiningMetadata extends SightedMetadata implements RightsMetadata {
    final TableCommitter committer;

    DefiningMetadata(
            ConnectorScope scope,
            NameResolver nameResolver,
            TableDefinitions definitions,
            ManifestTree manifestTree,
            TableCommitter committer,
            Access access) {
        super(scope, nameResolver, definitions, manifestTree, access);
        this.committer = committer;
    }

    @Override
    public Permissions permissions(ConnectorSession session) {
        return access.permissions(session.getUser(), scope);
    }

    @Override
    public void createSchema(
            ConnectorSession session, String schema, Map<String, Object> properties, TrinoPrincipal owner) {
        nameResolver.checkWritable(schema);
        if (owner.equals(new TrinoPrincipal(PrincipalType.USER, session.getUser()))) {
            createSchema(schema, owner.getName());
            return;
        }
        String role = Accounts.userOf(owner.getName());
        Permissions.require(
                Accounts.find(scope.snapshot(), role, Account.Kind.ROLE).isPresent()
                        && permissions(session).mayGiveTo(role),
                "create a schema in another's name; AUTHORIZATION may name only a role of yours");
        createSchema(schema, role);
    }

    private void createSchema(String schema, String owner) {
        committer.apply(change -> {
            Accounts.requireNoNamesake(change, owner, scope.snapshot());
            TableRules.createSchema(change, schema, owner);
        });
    }

    @Override
    public void dropSchema(ConnectorSession session, String schema, boolean cascade) {
        nameResolver.checkWritable(schema);
        changeAsJudged(Tables.schemaKey(schema), change -> TableRules.dropSchema(change, schema, cascade));
    }

    @Override
    public void renameSchema(ConnectorSession session, String from, String to) {
        nameResolver.checkWritable(from);
        nameResolver.checkWritable(to);
        changeAsJudged(Tables.schemaKey(from), change -> TableRules.renameSchema(change, from, to, session.getUser()));
    }

    @Override
    public void createView(
            ConnectorSession session,
            SchemaTableName name,
            ConnectorViewDefinition view,
            Map<String, Object> properties,
            boolean replace) {
        nameResolver.checkWritable(name.getSchemaName());
        // A command runs with the rights of whoever reads the view, who may be an administrator.
        if (view.getOriginalSql().toLowerCase(Locale.ROOT).contains(Command.ROUTINE)) {
            throw new TrinoException(NOT_SUPPORTED, "A view cannot call " + Command.ROUTINE);
        }
        Snapshot before = committer.apply(change -> {
            Accounts.requireNoNamesake(change, session.getUser(), scope.snapshot());
            String owner = Rights.nextOwner(change.snapshot(), Tables.key(name), session.getUser());
            TableRules.createView(
                    change,
                    name,
                    Relation.View.of(view).withDefiner(view.getOwner().map(_ -> owner)),
                    replace);
            Rights.claim(change, Tables.key(name), owner, scope.snapshot(), /* passesToMaker= */ true);
        });
        access.recordReplacement(
                session,
                new Securable.Table(name),
                before,
                Rights.nextOwner(before, Tables.key(name), session.getUser()));
    }

    /** Makes the user the owner of the table that a transaction creates. */
    Consumer<Transaction.Builder> claim(ConnectorSession session, SchemaTableName name) {
        return change -> {
            if (Tables.relation(change.snapshot(), name).isEmpty()) {
                DroppedQuota.OF_THIS_HEAP.checkMayCreate(change.snapshot(), session.getUser());
            }
            Rights.claim(change, Tables.key(name), session.getUser(), scope.snapshot());
        };
    }

    @Override
    public void renameView(ConnectorSession session, SchemaTableName from, SchemaTableName to) {
        nameResolver.checkWritable(to.getSchemaName());
        changeAsJudged(Tables.key(from), change -> TableRules.rename(stillAView(change, from), from, to));
    }

    @Override
    public void dropView(ConnectorSession session, SchemaTableName name) {
        changeAsJudged(Tables.key(name), change -> TableRules.dropView(stillAView(change, name), name));
    }

    @Override
    public void createTable(ConnectorSession session, ConnectorTableMetadata table, SaveMode mode) {
        nameResolver.checkWritable(table.getTable().getSchemaName());
        try {
            committer.createEmpty(
                    table.getTable(),
                    TableDefinitions.emptyTable(table),
                    mode == SaveMode.REPLACE,
                    claim(session, table.getTable()));
        } catch (TrinoException e) {
            if (mode != SaveMode.IGNORE || !e.getErrorCode().equals(ALREADY_EXISTS.toErrorCode())) {
                throw e;
            }
        }
    }

    @Override
    public void dropTable(ConnectorSession session, ConnectorTableHandle table) {
        change(table, (change, stored) -> TableRules.dropTable(change, stored.name()));
    }

    @Override
    public void renameTable(ConnectorSession session, ConnectorTableHandle table, SchemaTableName to) {
        nameResolver.checkWritable(to.getSchemaName());
        change(table, (change, stored) -> TableRules.rename(change, stored.name(), to));
    }

    @Override
    public void setTableProperties(
            ConnectorSession session, ConnectorTableHandle table, Map<String, Optional<Object>> properties) {
        if (properties.keySet().equals(Set.of(TableDefinitions.BLOOM_FILTER_COLUMNS))) {
            redefine(
                    table,
                    definition -> TableDefinitions.withBloomFilters(
                            definition,
                            definitions.columns(definition),
                            properties.get(TableDefinitions.BLOOM_FILTER_COLUMNS)));
            return;
        }
        if (properties.keySet().equals(Set.of(TableDefinitions.SORTED_BY))) {
            redefine(
                    table,
                    definition -> TableDefinitions.withSorting(
                            definition, definitions.columns(definition), properties.get(TableDefinitions.SORTED_BY)));
            return;
        }
        if (!properties.keySet().equals(Set.of(TableDefinitions.KEEP_VERSIONS))) {
            throw new TrinoException(
                    NOT_SUPPORTED,
                    "Only keep_versions, sorted_by or bloom_filter_columns can be altered, one at a time; use CREATE OR REPLACE TABLE to change the layout");
        }
        int count = TableDefinitions.keepVersions(properties.get(TableDefinitions.KEEP_VERSIONS));
        change(table, (change, stored) -> TableRules.keepVersions(change, stored.name(), stored.table(), count));
    }

    @Override
    public void setTableComment(ConnectorSession session, ConnectorTableHandle table, Optional<String> comment) {
        redefine(table, definition -> definition.withComment(comment));
    }

    @Override
    public void setColumnComment(
            ConnectorSession session, ConnectorTableHandle table, ColumnHandle column, Optional<String> comment) {
        redefine(
                table,
                definition -> definition.withColumn(((WeftColumn) column).field(), old -> old.withComment(comment)));
    }

    @Override
    public void setViewComment(ConnectorSession session, SchemaTableName name, Optional<String> comment) {
        editView(name, view -> view.withComment(comment));
    }

    @Override
    public void setViewColumnComment(
            ConnectorSession session, SchemaTableName name, String column, Optional<String> comment) {
        editView(name, view -> view.withColumnComment(column, comment));
    }

    @Override
    public void setColumnType(ConnectorSession session, ConnectorTableHandle table, ColumnHandle handle, Type type) {
        WeftColumn column = (WeftColumn) handle;
        redefine(table, definition -> {
            TypeWidening.check(definition, column, type);
            return definition.withColumn(column.field(), old -> old.widened(column.type(), type));
        });
    }

    @Override
    public void dropNotNullConstraint(ConnectorSession session, ConnectorTableHandle table, ColumnHandle column) {
        redefine(table, definition -> definition.withColumn(((WeftColumn) column).field(), TableColumn::allowingNull));
    }

    @Override
    public void renameColumn(ConnectorSession session, ConnectorTableHandle table, ColumnHandle column, String name) {
        TableDefinitions.checkName(name);
        redefine(table, definition -> definition.withColumn(((WeftColumn) column).field(), old -> old.named(name)));
    }

    @Override
    public void addColumn(
            ConnectorSession session, ConnectorTableHandle table, ColumnMetadata column, ColumnPosition position) {
        if (!column.isNullable()) {
            throw new TrinoException(
                    NOT_SUPPORTED, "An added column cannot be NOT NULL, since older rows have no value for it");
        }
        redefine(table, definition -> {
            List<TableColumn> columns = new ArrayList<>(definition.columns());
            int index = switch (position) {
                case ColumnPosition.First _ -> 0;
                case ColumnPosition.After after ->
                    columns.stream().map(TableColumn::name).toList().indexOf(after.columnName()) + 1;
                case ColumnPosition.Last _ -> columns.size();
            };
            columns.add(index, TableDefinitions.laterColumn(column));
            return definition.withColumns(columns);
        });
    }

    @Override
    public void dropColumn(ConnectorSession session, ConnectorTableHandle table, ColumnHandle handle) {
        WeftColumn dropped = (WeftColumn) handle;
        redefine(table, definition -> {
            if (definition.sortingFields().contains(dropped.field())) {
                throw new TrinoException(
                        NOT_SUPPORTED,
                        "Column '%s' sorts the table; take it out of sorted_by first".formatted(dropped.name()));
            }
            if (definition.layoutFields().contains(dropped.field())) {
                throw new TrinoException(
                        NOT_SUPPORTED,
                        "Column '%s' partitions or buckets the table, so it cannot be dropped"
                                .formatted(dropped.name()));
            }
            return definition.withColumns(definition.columns().stream()
                    .filter(column -> !column.field().equals(dropped.field()))
                    .toList());
        });
    }

    /** Applies a rule to the table as it is at the time of the commit. */
    private void change(ConnectorTableHandle handle, BiConsumer<Transaction.Builder, ResolvedTable.Stored> rule) {
        ResolvedTable.Stored seen = nameResolver.writable(handle);
        committer.apply(change -> {
            Relation.Table now = TableRules.stillThere(change.snapshot(), seen.name(), seen.table());
            rule.accept(change, new ResolvedTable.Stored(seen.name(), now, now.current()));
        });
    }

    /**
     * Applies a rule to a schema or a view, provided that it is still the object on which the user's right was judged;
     * these have no ids. The rule comes first, so that it can say that the object is gone.
     */
    private void changeAsJudged(String object, Consumer<Transaction.Builder> rule) {
        committer.apply(change -> {
            rule.accept(change);
            Rights.requireSameObject(change, object, scope.snapshot());
        });
    }

    private void editView(SchemaTableName name, UnaryOperator<Relation.View> edit) {
        changeAsJudged(Tables.key(name), change -> {
            Relation.View view =
                    Tables.view(change.snapshot(), name).orElseThrow(() -> new ViewNotFoundException(name));
            TableRules.createView(change, name, edit.apply(view), /* replace= */ true);
        });
    }

    private void redefine(ConnectorTableHandle table, UnaryOperator<TableDefinition> change) {
        ResolvedTable.Stored stored = nameResolver.writable(table);
        committer.redefine(
                stored.name(), stored.table(), change.apply(stored.version().definition()));
    }

    private static Transaction.Builder stillAView(Transaction.Builder change, SchemaTableName name) {
        if (Tables.view(change.snapshot(), name).isEmpty()) {
            throw new ViewNotFoundException(name);
        }
        return change;
    }
}
