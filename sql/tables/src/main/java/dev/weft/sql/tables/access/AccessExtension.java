package dev.weft.sql.tables.access;

import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.tables.access.syntax.AccessParser;
import dev.weft.sql.tables.access.syntax.AccessStatement;
import dev.weft.sql.tables.access.syntax.AccessStatement.AlterUser;
import dev.weft.sql.tables.access.syntax.AccessStatement.ChangePrivileges;
import dev.weft.sql.tables.access.syntax.AccessStatement.ChangeRoles;
import dev.weft.sql.tables.access.syntax.AccessStatement.CreateRole;
import dev.weft.sql.tables.access.syntax.AccessStatement.CreateUser;
import dev.weft.sql.tables.access.syntax.AccessStatement.Drop;
import dev.weft.sql.tables.access.syntax.AccessStatement.SetOwner;
import dev.weft.sql.tables.access.syntax.AccessStatement.ShowAccounts;
import dev.weft.sql.tables.access.syntax.AccessStatement.ShowGrants;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.audit.AuditEvent;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.training.model.Models;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.ArrayType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs the statements about users, roles and grants. They work, and are recorded, also where nothing is enforced. */
public record AccessExtension(Catalog catalog, Access access) implements Extension {
    @Override
    public void gatewayStarted(InternalQueries queries) {
        access.connect(queries);
    }

    @Override
    public Optional<Command> command(String sql) {
        Optional<AccessStatement> parsed = AccessParser.parse(sql, Tables.DEFAULT_SCHEMA);
        // A gateway hashes a password as its statement arrives. One that it could not find must never come into use.
        if (parsed.flatMap(AccessStatement::newPassword)
                .filter(password -> !password.hashed())
                .isPresent()) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A password cannot be kept secret inside another statement like this; send the statement by itself");
        }
        return parsed.map(statement -> new Command() {
            @Override
            public List<ColumnMetadata> columns() {
                return columnsOf(statement);
            }

            @Override
            public boolean onlyReads() {
                return statement instanceof ShowAccounts || statement instanceof ShowGrants;
            }

            @Override
            public boolean isUpdate() {
                return statement instanceof Drop || statement instanceof SetOwner;
            }

            @Override
            public List<List<Object>> run(Context context) {
                // The statement is parsed again, since only now is the client's schema known.
                AccessStatement resolved = AccessParser.parse(sql, context.catalog(), context.schema())
                        .orElseThrow();
                if (onlyReads()) {
                    return execute(resolved, context);
                }
                List<List<Object>> rows;
                try {
                    rows = execute(resolved, context);
                } catch (TrinoException e) {
                    if (e.getErrorCode().equals(WeftError.OUTCOME_UNKNOWN.toErrorCode())) {
                        recordChange(resolved, sql, context, "unknown");
                    }
                    throw e;
                }
                // A handover has recorded itself.
                if (!(resolved instanceof SetOwner)) {
                    recordChange(resolved, sql, context, "finished");
                }
                return rows;
            }
        });
    }

    /**
     * Writes a change of users or grants to the audit log. The client is told of the change only once that is on the
     * disk. A text that the log would shorten is recorded by what it does, since its ends may be all padding.
     */
    private void recordChange(AccessStatement statement, String sql, Command.Context context, String outcome) {
        String object = statement instanceof ChangePrivileges grant ? "On " + grant.object() : null;
        String text = statement.withoutPassword(sql);
        for (String line : text.length() <= AuditEvent.STATEMENT_LENGTH_MAX ? List.of(text) : statement.changes()) {
            access.recordGrant(context.session(), line, outcome, object);
        }
        access.audit().flush();
    }

    private static List<ColumnMetadata> columnsOf(AccessStatement statement) {
        List<String> names = switch (statement) {
            case ShowAccounts show -> List.of(show.kind() == Account.Kind.USER ? "user" : "role", "roles");
            case ShowGrants _ -> List.of("object", "grantee", "privilege");
            case Drop _, SetOwner _ -> List.of("object", "owner", "note");
            default -> List.of();
        };
        return names.stream()
                .map(name -> new ColumnMetadata(name, name.equals("roles") ? new ArrayType(VARCHAR) : VARCHAR))
                .toList();
    }

    private List<List<Object>> execute(AccessStatement statement, Command.Context context) {
        StatementScope scope = context.scope();
        switch (statement) {
            case ShowAccounts show -> {
                return AccessListings.accounts(access.permissions(scope), show.kind());
            }
            case ShowGrants show -> {
                return AccessListings.grants(access.permissions(scope), show.object());
            }
            case CreateUser create ->
                create(
                        scope,
                        "create users",
                        Account.user(create.name(), create.password().hash()),
                        create.ifNotExists());
            case CreateRole create ->
                create(scope, "create roles", Account.bare(create.name(), Account.Kind.ROLE), create.ifNotExists());
            case AlterUser alter -> update(scope, (permissions, change) -> setPassword(permissions, change, alter));
            case Drop drop -> {
                return drop(drop, context);
            }
            case SetOwner set -> {
                return handOver(List.of(set.object()), set.owner(), context);
            }
            case ChangeRoles roles -> administer(scope, "grant or revoke roles", change -> changeRoles(change, roles));
            case ChangePrivileges grant ->
                update(scope, (permissions, change) -> changePrivileges(permissions, change, grant));
        }
        return List.of();
    }

    /** Lists what the account owned. An heir gets that first, so that a statement which breaks off can be sent again. */
    private List<List<Object>> drop(Drop drop, Command.Context context) {
        String action = "drop users or roles";
        Permissions giver = access.permissions(context.scope());
        giver.requireAdministrator(action);
        Transaction.Builder trial = Transaction.on(giver.snapshot());
        drop(trial, drop);
        if (trial.build().writesNothing()) {
            return List.of();
        }
        List<List<Object>> rows = new ArrayList<>();
        drop.heir().ifPresent(heir -> {
            Handover.checkReceiver(giver, trial, heir);
            Permissions.require(!heir.equals(drop.name()), "give anything to the account that is being dropped");
            rows.addAll(handOver(AccessListings.ownedBy(giver.snapshot(), drop.name()), heir, context));
        });
        Snapshot last = administer(context.scope(), action, change -> drop(change, drop));
        AccessListings.ownedBy(last, drop.name())
                .forEach(object -> rows.add(Arrays.asList(
                        object.toString(), null, "It stays; ALTER ... SET AUTHORIZATION gives it an owner")));
        try {
            forget(drop.name());
        } catch (ClusterException | TrinoException _) {
            // The account is gone. What is left of its grants has no effect, and goes before the name is reused.
        }
        return rows;
    }

    private List<List<Object>> handOver(List<Securable> objects, String receiver, Command.Context context) {
        Permissions giver = access.permissions(context.scope());
        List<Handover> handovers = objects.stream()
                .map(object -> Handover.judged(access, giver, object, receiver))
                .toList();
        try {
            for (Handover handover : handovers) {
                complete(handover::releaseNextDropped);
                update(context.scope(), handover::make);
                access.recordHandover(context.session(), handover.object(), receiver, handover.summary());

                // A table may have been dropped in between.
                complete(handover::releaseNextDropped);
                complete(handover::passOnNextDropped);
            }
        } catch (CatalogUnavailable e) {
            throw WeftError.OUTCOME_UNKNOWN.withoutRestart(
                    e.getMessage() + "; SHOW GRANTS tells what has been handed over", e);
        } finally {
            access.audit().flush();
        }
        Snapshot after = catalog.latest();
        return handovers.stream()
                .map(handover -> Arrays.<Object>asList(
                        handover.object().toString(),
                        receiver,
                        handover.note(after).orElse(null)))
                .toList();
    }

    private void create(StatementScope scope, String action, Account account, boolean ifNotExists) {
        try {
            forget(account.name());
        } catch (CatalogUnavailable e) {
            throw WeftError.ofCommand(e);
        }
        administer(scope, action, change -> {
            boolean isNew = Accounts.find(change.snapshot(), account.name(), account.kind())
                    .isEmpty();
            if (isNew) {
                requireNoViewRunsAs(change.snapshot(), account.name());
                if (!partOf(rest -> forgetSome(rest, account.name()), change.snapshot())
                        .writesNothing()) {
                    throw Accounts.stillBeingDropped(account.name());
                }
            }
            if (isNew || !ifNotExists) {
                Accounts.create(change, account);
            }
        });
    }

    /** A view runs with the rights of whoever last replaced it, who in older stores need not own it. Those must not become a new user's. */
    private static void requireNoViewRunsAs(Snapshot snapshot, String name) {
        if (!Accounts.isFormerUser(snapshot, name)) {
            return;
        }
        for (String schema : Tables.schemas(snapshot)) {
            Tables.relations(snapshot, schema).forEach((viewName, relation) -> {
                if (relation instanceof Relation.View view
                        && view.decoded().getOwner().map(Accounts::userOf).equals(Optional.of(name))) {
                    throw new TrinoException(
                            StandardErrorCode.ALREADY_EXISTS,
                            "The view %s runs as a dropped user named '%s'; replace or drop it first"
                                    .formatted(viewName, name));
                }
            });
        }
    }

    /** Takes back the grants and the dropped tables of a dropped user or role, in as many transactions as that takes. */
    private void forget(String name) {
        complete(change -> forgetSome(change, name));
    }

    /** Applies a rule, which makes a part of a change at a time, until it writes nothing. */
    private void complete(Consumer<Transaction.Builder> rule) {
        while (!partOf(rule, catalog.latest()).writesNothing()) {
            catalog.update(snapshot -> partOf(rule, snapshot));
        }
    }

    private static Transaction partOf(Consumer<Transaction.Builder> rule, Snapshot snapshot) {
        Transaction.Builder change = Transaction.on(snapshot);
        rule.accept(change);
        return change.build();
    }

    private static void forgetSome(Transaction.Builder change, String name) {
        Snapshot snapshot = change.snapshot();
        Accounts.forgetSome(change, name);

        if (change.build().writesNothing() && Accounts.isFormerUser(snapshot, name)) {
            DroppedTable.disownSome(
                    change.requireUnchanged(Accounts.PREFIX + name), DroppedTable.allIn(snapshot), name);
        }
    }

    private static void setPassword(Permissions permissions, Transaction.Builder change, AlterUser alter) {
        Permissions.require(
                permissions.isAdministrator() || permissions.user().equals(alter.name()),
                "change another user's password");
        Accounts.setPassword(change, alter.name(), alter.password().hash());
    }

    private static void drop(Transaction.Builder change, Drop drop) {
        if (!drop.ifExists()
                || Accounts.find(change.snapshot(), drop.name(), drop.kind()).isPresent()) {
            Accounts.drop(change, drop.name(), drop.kind());
        }
    }

    private static void changeRoles(Transaction.Builder change, ChangeRoles statement) {
        for (String member : statement.members()) {
            if (statement.grant()) {
                Accounts.grantRoles(change, statement.roles(), member);
            } else {
                Accounts.revokeRoles(change, statement.roles(), member);
            }
        }
    }

    private static void changePrivileges(
            Permissions permissions, Transaction.Builder change, ChangePrivileges statement) {
        Securable object = statement.object();
        Permissions.require(permissions.manages(object), "grant or revoke on " + object);
        if (!object.existsIn(change.snapshot())) {
            throw new TrinoException(StandardErrorCode.NOT_FOUND, "There is no " + object);
        }
        if (change.snapshot().get(object.key()).isPresent()) {
            change.requirePresent(object.key());
        }
        // The standard lists name an owner that has no account, and tools revoke whatever those show.
        statement.grantees().stream()
                .filter(grantee -> statement.grant() || !isAnOwner(change.snapshot(), object, grantee))
                .forEach(grantee -> Accounts.get(change, grantee));
        Rights rights = Rights.of(change.snapshot(), object.key()).regranted(statement.grantees(), held -> {
            if (statement.grant()) {
                held.addAll(statement.privileges());
            } else {
                held.removeAll(statement.privileges());
            }
        });
        if (statement.grant() && object instanceof Securable.Table && rights.inherited()) {
            Permissions.require(
                    permissions.speaksForOwnerOf(object), "grant on %s before its new owner has".formatted(object));
            rights = rights.withInherited(false);
        }
        if (statement.grant()
                && object instanceof Securable.Model(String name)
                && statement.privileges().contains(Privilege.INSPECT)) {
            Set<String> marks = OpenedSources.marksFor(permissions, Models.get(change.snapshot(), name));
            Map<String, Set<String>> opened = new HashMap<>(rights.opened());
            statement.grantees().forEach(grantee -> opened.put(grantee, marks));
            rights = rights.withOpened(opened);
        }
        Rights.put(change, object.key(), rights);
    }

    private static boolean isAnOwner(Snapshot snapshot, Securable object, String login) {
        return Stream.concat(Stream.of(object), object.container().stream())
                .anyMatch(each -> Rights.of(snapshot, each.key()).isOwnedBy(login));
    }

    private Snapshot administer(StatementScope scope, String action, Consumer<Transaction.Builder> rule) {
        return update(scope, (permissions, change) -> {
            permissions.requireAdministrator(action);
            rule.accept(change);
        });
    }

    private Snapshot update(StatementScope scope, BiConsumer<Permissions, Transaction.Builder> rule) {
        try {
            return catalog.update(snapshot -> {
                Transaction.Builder change = Transaction.on(snapshot);
                rule.accept(access.permissions(scope.user(), snapshot), change);
                return change.build();
            });
        } catch (CatalogUnavailable e) {
            throw WeftError.ofCommand(e);
        }
    }
}
