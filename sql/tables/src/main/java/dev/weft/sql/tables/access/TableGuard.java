package dev.weft.sql.tables.access;

import static dev.weft.sql.tables.access.Permissions.require;
import static dev.weft.sql.tables.accounts.Privilege.CREATE;
import static dev.weft.sql.tables.accounts.Privilege.DELETE;
import static dev.weft.sql.tables.accounts.Privilege.INSERT;
import static dev.weft.sql.tables.accounts.Privilege.SCORE;
import static dev.weft.sql.tables.accounts.Privilege.SELECT;
import static dev.weft.sql.tables.accounts.Privilege.UPDATE;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.audit.AuditTable;
import dev.weft.sql.tables.catalog.ListingName;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.model.Models;
import io.trino.spi.connector.ColumnSchema;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSecurityContext;
import io.trino.spi.connector.SchemaRoutineName;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.function.SchemaFunctionName;
import io.trino.spi.security.AccessDeniedException;
import io.trino.spi.security.ViewExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers Trino's questions about the catalog {@code weft}, from the same snapshot in which the statement finds its
 * tables. Whatever is not allowed here is refused.
 */
public record TableGuard(Access access) implements ConnectorAccessControl {
    /** A pretend table of a model. A function asks to read it in order to check the right to score with the model. */
    public static final String SCORES = "$scores";

    /** A pretend table of a model, which stands for the right to compare rows with the stored counts of its source. */
    public static final String DRIFT = "$drift";

    /** A pretend table of a model, which stands for the right to list its batches. */
    public static final String BATCHES = "$batches";

    /** The text in the row filter that marks a view which runs with someone else's rights, for the planner to find. */
    public static final String FOREIGN_VIEW = "$foreign_view";

    /** The text that marks a view inside such a view, if the statement's sender may not read it by itself. */
    public static final String CLOSED_VIEW = "$closed_view";

    /** The column of a model's tables of vectors that has the source's own keys. */
    public static final String KEY_COLUMN = "key_id";

    /** The column of a model's versions that is masked for those who may not see its source. */
    private static final String SOURCES_COLUMN = "source_snapshots";

    /** The tables of a model that take the right to its source, or {@link Privilege#INSPECT}. */
    static final Set<String> ABOUT_THE_INPUTS = Set.of("inputs", "input_columns", DRIFT);
    /** The schemas that anyone may read, because their tables show each user only their own rows. */
    private static final Set<String> OPEN_SCHEMAS = Tables.BUILT_IN_SCHEMAS;

    /** What a password that could not be checked is good for: finding out what is wrong. */
    private static final Set<String> OPEN_WITHOUT_A_MAJORITY =
            Set.of("jobs", "nodes", "copy_groups", "given_up_history");

    @Override
    public void checkCanSelectFromColumns(
            ConnectorSecurityContext context, SchemaTableName table, Optional<String> branch, Set<String> columns) {
        if (needsNoRight(context, table)) {
            if (!OPEN_WITHOUT_A_MAJORITY.contains(table.getTableName())) {
                SignIn.requireConfirmed(context.getIdentity().getExtraCredentials());
            }
            return;
        }
        Permissions permissions = permissions(context);
        Securable object = objectOf(permissions, table);
        String name = table.getTableName();
        if (object instanceof Securable.Model && Set.of(SCORES, DRIFT).contains(name)) {
            require(permissions.may(SCORE, object), "score with " + object);
        } else {
            require(permissions.may(SELECT, object), "select from " + object);
        }
        if (object instanceof Securable.Model && (name.equals(BATCHES) || columns.contains(KEY_COLUMN))) {
            require(
                    seesSource(permissions, table),
                    (columns.contains(KEY_COLUMN) ? "see the keys of " : "see the inputs or batches of ") + object
                            + " without the right to read its source");
        } else if (object instanceof Securable.Model && ABOUT_THE_INPUTS.contains(name)) {
            require(
                    permissions.seesInputsOf(Models.get(permissions.snapshot(), table.getSchemaName())),
                    (name.equals(DRIFT) ? "measure drift from " : "see the inputs of ") + object
                            + " without the right to read its source, or a grant of INSPECT that covers it");
        }
        if (Permissions.isTryingToShare()) {
            requireShareable(permissions, table, columns.contains(SOURCES_COLUMN) || showsSource(table, columns));
        }
    }

    /**
     * Trino asks this of a view's owner when another user reads the view. Sharing a table this way amounts to granting
     * it. A role shares nothing with its own members, who have its rights anyway.
     */
    @Override
    public void checkCanCreateViewWithSelectFromColumns(
            ConnectorSecurityContext context, SchemaTableName table, Optional<String> branch, Set<String> columns) {
        checkCanSelectFromColumns(context, table, branch, columns);
        if (!needsNoRight(context, table) && lendsToSender(context)) {
            requireShareable(permissions(context), table, showsSource(table, columns));
        }
    }

    /** Whether this is inside a view whose owner has rights that the statement's sender lacks. */
    private boolean lendsToSender(ConnectorSecurityContext context) {
        return !access.permissions(StatementScope.of(context.getTransactionHandle()))
                .ownsAs(context.getIdentity().getUser());
    }

    /** Whether those columns would have values of the source, if the table were a model's. */
    private static boolean showsSource(SchemaTableName table, Set<String> columns) {
        return table.getTableName().equals(BATCHES)
                || ABOUT_THE_INPUTS.contains(table.getTableName())
                || columns.contains(KEY_COLUMN);
    }

    private static void requireShareable(Permissions lender, SchemaTableName table, boolean showsSource) {
        Securable object = objectOf(lender, table);
        require(lender.mayShare(object), "share " + object);
        if (showsSource && object instanceof Securable.Model(String name)) {
            require(
                    lender.mayShareSourceOf(Models.get(lender.snapshot(), name)),
                    "share what %s knows of its sources without the right to grant them all".formatted(object));
        }
    }

    /** Trino asks this before it resolves any column, and so before an error could tell of one. */
    @Override
    public List<ViewExpression> getRowFilters(ConnectorSecurityContext context, SchemaTableName table) {
        if (!needsNoRight(context, table)) {
            requireSight(context, table);
        }
        if (!access.enforced() || OPEN_SCHEMAS.contains(table.getSchemaName())) {
            return List.of();
        }
        return Tables.view(StatementScope.of(context.getTransactionHandle()).snapshot(), table).stream()
                .flatMap(view -> marksOf(context, table, view.decoded().getOwner()).stream())
                .map(mark -> ViewExpression.builder()
                        .expression("'%s' IS NOT NULL".formatted(mark))
                        .build())
                .toList();
    }

    @Override
    public Map<ColumnSchema, ViewExpression> getColumnMasks(
            ConnectorSecurityContext context, SchemaTableName table, List<ColumnSchema> columns) {
        if (!table.getTableName().equals("versions")
                || needsNoRight(context, table)
                || showsSourceToSender(context, table)) {
            return Map.of();
        }
        return columns.stream()
                .filter(column -> column.getName().equals(SOURCES_COLUMN))
                .collect(Collectors.toMap(
                        column -> column,
                        _ -> ViewExpression.builder()
                                .expression("CAST(NULL AS array(varchar))")
                                .build()));
    }

    @Override
    public void checkCanInsertIntoTable(
            ConnectorSecurityContext context, SchemaTableName table, Optional<String> branch) {
        requirePrivilege(context, INSERT, table, "insert into");
    }

    @Override
    public void checkCanUpdateTableColumns(
            ConnectorSecurityContext context, SchemaTableName table, Optional<String> branch, Set<String> columns) {
        requirePrivilege(context, UPDATE, table, "update");
    }

    @Override
    public void checkCanDeleteFromTable(
            ConnectorSecurityContext context, SchemaTableName table, Optional<String> branch) {
        requirePrivilege(context, DELETE, table, "delete from");
    }

    @Override
    public void checkCanTruncateTable(ConnectorSecurityContext context, SchemaTableName table) {
        requirePrivilege(context, DELETE, table, "delete from");
    }

    @Override
    public void checkCanCreateSchema(ConnectorSecurityContext context, String schema, Map<String, Object> properties) {
        require(permissions(context).may(CREATE, new Securable.Catalog()), "create schemas");
    }

    @Override
    public void checkCanDropSchema(ConnectorSecurityContext context, String schema) {
        require(permissions(context).manages(new Securable.Schema(schema)), "drop schema " + schema);
    }

    @Override
    public void checkCanRenameSchema(ConnectorSecurityContext context, String schema, String newName) {
        require(permissions(context).manages(new Securable.Schema(schema)), "rename schema " + schema);
        checkCanCreateSchema(context, newName, Map.of());
    }

    @Override
    public void checkCanCreateTable(
            ConnectorSecurityContext context, SchemaTableName table, Map<String, Object> properties) {
        checkCanCreateView(context, table);
    }

    @Override
    public void checkCanCreateView(ConnectorSecurityContext context, SchemaTableName name) {
        Permissions permissions = permissions(context);
        Securable schema = new Securable.Schema(name.getSchemaName());
        require(permissions.may(CREATE, schema), "create tables or views in " + schema);
        if (objectOf(permissions, name).existsIn(permissions.snapshot())) {
            requireManager(context, name, "replace");
        }
    }

    @Override
    public void checkCanRenameTable(ConnectorSecurityContext context, SchemaTableName table, SchemaTableName newName) {
        requireManager(context, table, "rename");
        checkCanCreateView(context, newName);
    }

    @Override
    public void checkCanRenameView(ConnectorSecurityContext context, SchemaTableName view, SchemaTableName newName) {
        checkCanRenameTable(context, view, newName);
    }

    @Override
    public void checkCanDropTable(ConnectorSecurityContext context, SchemaTableName table) {
        requireManager(context, table, "drop");
    }

    @Override
    public void checkCanDropView(ConnectorSecurityContext context, SchemaTableName view) {
        requireManager(context, view, "drop");
    }

    @Override
    public void checkCanSetTableProperties(
            ConnectorSecurityContext context, SchemaTableName table, Map<String, Optional<Object>> properties) {
        requireManager(context, table, "alter");
    }

    @Override
    public void checkCanSetTableComment(ConnectorSecurityContext context, SchemaTableName table) {
        requireManager(context, table, "alter");
    }

    @Override
    public void checkCanSetViewComment(ConnectorSecurityContext context, SchemaTableName view) {
        requireManager(context, view, "alter");
    }

    @Override
    public void checkCanSetColumnComment(ConnectorSecurityContext context, SchemaTableName table) {
        requireManager(context, table, "alter");
    }

    @Override
    public void checkCanAddColumn(ConnectorSecurityContext context, SchemaTableName table) {
        requireManager(context, table, "alter");
    }

    @Override
    public void checkCanAlterColumn(ConnectorSecurityContext context, SchemaTableName table) {
        requireManager(context, table, "alter");
    }

    @Override
    public void checkCanDropColumn(ConnectorSecurityContext context, SchemaTableName table) {
        requireManager(context, table, "alter");
    }

    @Override
    public void checkCanRenameColumn(ConnectorSecurityContext context, SchemaTableName table) {
        requireManager(context, table, "alter");
    }

    @Override
    public void checkCanExecuteTableProcedure(
            ConnectorSecurityContext context, SchemaTableName table, String procedure) {
        requireManager(context, table, "alter");
    }

    @Override
    public Set<String> filterSchemas(ConnectorSecurityContext context, Set<String> schemas) {
        Permissions permissions = permissions(context);
        return schemas.stream()
                .filter(schema -> OPEN_SCHEMAS.contains(schema)
                        || schema.equals(Tables.DEFAULT_SCHEMA)
                        || permissions.sees(new Securable.Model(schema))
                        || permissions.sees(new Securable.Schema(schema)))
                .collect(Collectors.toSet());
    }

    @Override
    public Set<SchemaTableName> filterTables(ConnectorSecurityContext context, Set<SchemaTableName> tables) {
        Supplier<Permissions> permissions = Suppliers.memoize(() -> permissions(context));
        return tables.stream()
                .filter(table ->
                        needsNoRight(context, table) || permissions.get().sees(objectOf(permissions.get(), table)))
                .collect(Collectors.toSet());
    }

    @Override
    public Map<SchemaTableName, Set<String>> filterColumns(
            ConnectorSecurityContext context, Map<SchemaTableName, Set<String>> columns) {
        return Maps.toMap(filterTables(context, columns.keySet()), columns::get);
    }

    @Override
    public void checkCanShowColumns(ConnectorSecurityContext context, SchemaTableName table) {
        getRowFilters(context, table);
    }

    @Override
    public void checkCanShowCreateTable(ConnectorSecurityContext context, SchemaTableName table) {
        getRowFilters(context, table);
    }

    @Override
    public void checkCanShowCreateSchema(ConnectorSecurityContext context, String schema) {
        require(!filterSchemas(context, Set.of(schema)).isEmpty(), "access schema " + schema);
    }

    @Override
    public void checkCanShowSchemas(ConnectorSecurityContext context) {}

    @Override
    public void checkCanShowRoles(ConnectorSecurityContext context) {}

    @Override
    public void checkCanShowCurrentRoles(ConnectorSecurityContext context) {}

    @Override
    public void checkCanShowRoleGrants(ConnectorSecurityContext context) {}

    @Override
    public void checkCanShowTables(ConnectorSecurityContext context, String schema) {}

    @Override
    public void checkCanShowFunctions(ConnectorSecurityContext context, String schema) {}

    @Override
    public Set<SchemaFunctionName> filterFunctions(
            ConnectorSecurityContext context, Set<SchemaFunctionName> functions) {
        return functions;
    }

    @Override
    public void checkCanSetCatalogSessionProperty(ConnectorSecurityContext context, String property) {}

    /** Each of our functions and procedures checks what it touches. */
    @Override
    public boolean canExecuteFunction(ConnectorSecurityContext context, SchemaRoutineName function) {
        return true;
    }

    @Override
    public boolean canCreateViewWithExecuteFunction(ConnectorSecurityContext context, SchemaRoutineName function) {
        return true;
    }

    @Override
    public void checkCanExecuteProcedure(ConnectorSecurityContext context, SchemaRoutineName procedure) {}

    /** Refuses to describe a table or a view that the user may not see. Trino asks the guard only after it has looked at versions and columns. */
    public static Optional<AccessDeniedException> objection(
            Access access, String user, StatementScope scope, SchemaTableName table) {

        if (!access.enforced() || needsNoRight(user, scope, table)) {

            return Optional.empty();
        }
        Permissions permissions = access.permissions(user, scope);
        return Optional.of(objectOf(permissions, table))
                .filter(object -> object.existsIn(permissions.snapshot()) && !permissions.sees(object))
                .map(object -> new AccessDeniedException("Cannot access " + object));
    }

    /**
     * Whether anyone may read the table. That includes a frozen table: the right to it was checked when it was frozen,
     * and it may since have been dropped.
     */
    private static boolean needsNoRight(ConnectorSecurityContext context, SchemaTableName table) {
        return needsNoRight(context.getIdentity().getUser(), StatementScope.of(context.getTransactionHandle()), table);
    }

    private static boolean needsNoRight(String user, StatementScope scope, SchemaTableName table) {
        return (OPEN_SCHEMAS.contains(table.getSchemaName()) && !table.equals(AuditTable.NAME))
                || scope.isFrozenFor(user, Tables.key(table));
    }

    /** @param definer the user with whose rights the view runs, unless it runs with its invoker's */
    private List<String> marksOf(ConnectorSecurityContext context, SchemaTableName view, Optional<String> definer) {
        StatementScope scope = StatementScope.of(context.getTransactionHandle());
        Permissions invoker = permissions(context);
        List<String> marks = new ArrayList<>();
        if (!invoker.isAdministrator()
                && definer.filter(name -> !invoker.ownsAs(name)).isPresent()) {
            marks.add(FOREIGN_VIEW);
        }
        if (needsNoRight(context, view)) {
            return marks;
        }
        boolean insideAnothersView = !invoker.areOf(scope.user());
        if (definer.isEmpty() && (insideAnothersView || scope.isQueryOfAModel())) {
            requireNoOtherAuthor(invoker, view, scope);
        }
        if (insideAnothersView && !access.permissions(scope).may(SELECT, new Securable.Table(view))) {
            marks.add(CLOSED_VIEW);
        }
        return marks;
    }

    /**
     * Refuses to lend the rights of a view's or a model's owner to a view inside it that somebody else can define. With {@code SECURITY
     * INVOKER}, that one could read whatever the owner can.
     */
    private void requireNoOtherAuthor(Permissions lender, SchemaTableName view, StatementScope scope) {
        require(
                Stream.of(Tables.key(view), Tables.schemaKey(view.getSchemaName()))
                        .flatMap(key -> Rights.of(scope.snapshot(), key).owner().stream())
                        .allMatch(owner -> lender.areOf(owner)
                                || access.permissions(owner, scope).isAdministrator()),
                "lend the rights of %s to the view %s, which has SECURITY INVOKER and which another user can replace"
                        .formatted(lender.user(), view));
        require(
                !Rights.of(scope.snapshot(), Tables.key(view)).inherited(),
                "lend the rights of %s to the view %s, which has SECURITY INVOKER, before its new owner has granted on it"
                        .formatted(lender.user(), view));
    }

    private boolean showsSourceToSender(ConnectorSecurityContext context, SchemaTableName table) {
        Permissions permissions = permissions(context);
        return Models.find(permissions.snapshot(), table.getSchemaName())
                .map(model -> permissions.seesSourceOf(model)
                        && (!lendsToSender(context) || permissions.mayShareSourceOf(model)))
                .orElse(true);
    }

    private static boolean seesSource(Permissions permissions, SchemaTableName table) {
        return Models.find(permissions.snapshot(), table.getSchemaName())
                .map(permissions::seesSourceOf)
                .orElse(true);
    }

    /**
     * The object whose grants cover a table. The tables of a model go with the model, and a listing such as {@code
     * t$files} with its table. A stored table comes first, as it does when a name is resolved.
     */
    static Securable objectOf(Permissions permissions, SchemaTableName name) {
        Securable table = new Securable.Table(name);
        Securable listed = new Securable.Table(
                ListingName.parse(name).map(ListingName::table).orElse(name));
        return Stream.of(table, listed, new Securable.Model(name.getSchemaName()))
                .filter(object -> object.existsIn(permissions.snapshot()))
                .findFirst()
                .orElse(listed);
    }

    private void requireSight(ConnectorSecurityContext context, SchemaTableName table) {
        Permissions permissions = permissions(context);
        require(permissions.sees(objectOf(permissions, table)), "access " + objectOf(permissions, table));
    }

    private void requirePrivilege(
            ConnectorSecurityContext context, Privilege privilege, SchemaTableName table, String verb) {
        Permissions permissions = permissions(context);
        require(permissions.may(privilege, objectOf(permissions, table)), verb + " " + objectOf(permissions, table));
    }

    private void requireManager(ConnectorSecurityContext context, SchemaTableName table, String verb) {
        Permissions permissions = permissions(context);
        require(permissions.manages(objectOf(permissions, table)), verb + " " + objectOf(permissions, table));
    }

    /**
     * The permissions that apply. Inside a view, these are the view's owner's rather than those of the statement's
     * user.
     */
    private Permissions permissions(ConnectorSecurityContext context) {
        SignIn.requireConfirmed(context.getIdentity().getExtraCredentials());
        return access.permissions(context.getIdentity().getUser(), StatementScope.of(context.getTransactionHandle()));
    }
}
