package dev.weft.sql.trino.attach;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.statement.Command.Context;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.spi.syntax.Tokens.Kind;
import dev.weft.sql.spi.syntax.Tokens.Token;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** {@code CREATE CATALOG} and {@code DROP CATALOG}. Trino's own would change only the gateway that runs them. */
public record CatalogStatements(Catalog catalog, Access access, Credentials credentials, LakeConnectors connectors)
        implements Extension {
    private static final Pattern NAME = Pattern.compile("[a-z_][a-z0-9_]{0,62}");

    /** A statement that returns no rows. */
    private interface Change extends Command {
        void apply(Context context);

        @Override
        default List<ColumnMetadata> columns() {
            return List.of();
        }

        @Override
        default List<List<Object>> run(Context context) {
            try {
                apply(context);
                return List.of();
            } catch (CatalogUnavailable e) {
                throw WeftError.ofCommand(e);
            }
        }
    }

    @Override
    public Optional<Command> command(String sql) {
        var tokens = new Tokens(sql);
        if (tokens.accept("DROP", "CATALOG")) {
            boolean ifExists = tokens.accept("IF", "EXISTS");
            String name = name(tokens);
            tokens.expectEnd();
            Change drop = context -> drop(context, name, ifExists);
            return Optional.of(drop);
        }
        boolean replace = tokens.accept("CREATE", "OR", "REPLACE", "CATALOG");
        if (!replace && !tokens.accept("CREATE", "CATALOG")) {
            return Optional.empty();
        }
        boolean ifNotExists = !replace && tokens.accept("IF", "NOT", "EXISTS");
        String name = name(tokens);
        tokens.expect("USING");
        Token at = tokens.peek();
        String connector = tokens.name("iceberg or parquet");
        if (!LakeConnectors.NAMES.contains(connector)) {
            throw tokens.error(at, "A catalog can be attached USING iceberg or USING parquet");
        }
        var attached = AttachedCatalog.of(name, connector, properties(tokens));
        tokens.expectEnd();
        Change create = context -> create(context, attached, replace, ifNotExists);
        return Optional.of(create);
    }

    private static String name(Tokens tokens) {
        Token at = tokens.peek();
        String name = tokens.name("a catalog's name");
        if (AttachedCatalogManager.BUILT_IN.contains(name)) {
            throw tokens.error(at, "The catalog " + name + " is built in");
        }
        if (!NAME.matcher(name).matches()) {
            throw tokens.error(at, "A catalog's name has up to 63 letters, digits and underscores");
        }
        return name;
    }

    private Map<String, String> properties(Tokens tokens) {
        Map<String, String> properties = new TreeMap<>();
        tokens.expect("WITH");
        tokens.expect("(");
        do {
            Token at = tokens.peek();
            String name = tokens.name("a property's name");
            if (!tokens.accept("=")) {
                throw tokens.error(
                        tokens.peek(), "Expected '='; a name with a dot needs double quotes, as in \"s3.region\"");
            }
            Token value = tokens.next();
            if (value.kind() != Kind.STRING && value.kind() != Kind.NUMBER && !value.is("true") && !value.is("false")) {
                throw tokens.error(value, "Expected a value in single quotes");
            }
            String stored = credentials.stored(name, value.text());
            // A gateway encrypts credentials as their statement arrives. This refusal keeps others from being recorded.
            if (value.kind() != Kind.WORD && !stored.equals(value.text())) {
                throw tokens.error(
                        value,
                        "A key cannot be kept secret inside another statement like this; send the statement by itself");
            }
            if (properties.put(name, stored) != null) {
                throw tokens.error(at, "The property " + name + " is given twice");
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        return properties;
    }

    private void create(Command.Context context, AttachedCatalog attached, boolean replace, boolean ifNotExists) {
        Predicate<Snapshot> isWanted = snapshot -> {
            access.permissions(context.scope().user(), snapshot).requireAdministrator("attach a catalog");
            boolean taken =
                    !replace && AttachedCatalog.find(snapshot, attached.name()).isPresent();
            if (taken && !ifNotExists) {
                throw new TrinoException(
                        StandardErrorCode.ALREADY_EXISTS, "The catalog " + attached.name() + " already exists");
            }
            return !taken;
        };
        if (!isWanted.test(catalog.snapshot())) {
            return;
        }
        connectors.checkIsReachable(attached, context.session());
        String key = AttachedCatalog.key(attached.name());
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot).requireUnchanged(key);
            return (isWanted.test(snapshot) ? change.put(key, attached) : change).build();
        });
    }

    private void drop(Command.Context context, String name, boolean ifExists) {
        String key = AttachedCatalog.key(name);
        catalog.update(snapshot -> {
            access.permissions(context.scope().user(), snapshot).requireAdministrator("drop a catalog");
            if (snapshot.get(key).isEmpty() && !ifExists) {
                throw new TrinoException(StandardErrorCode.CATALOG_NOT_FOUND, "There is no catalog " + name);
            }
            return Rights.end(Transaction.on(snapshot).requireUnchanged(key).delete(key), key)
                    .build();
        });
    }
}
