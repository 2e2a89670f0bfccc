package dev.weft.sql.tables.access.syntax;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Sets;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.spi.syntax.Tokens.Kind;
import dev.weft.sql.spi.syntax.Tokens.Token;
import dev.weft.sql.tables.access.syntax.AccessStatement.Password;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.PasswordHash;
import dev.weft.sql.tables.accounts.Privilege;
import io.trino.spi.connector.SchemaTableName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Parses the statements about users, roles and grants. It takes {@code GRANT}, {@code REVOKE} and the statements about
 * roles over from Trino, whose grammar knows nothing of models.
 */
public final class AccessParser {
    private static final int PASSWORD_LENGTH_MIN = 8;
    private static final int PASSWORD_LENGTH_MAX = 256;

    private final String sql;
    private final Tokens tokens;
    private final String currentCatalog;
    private final String currentSchema;

    private AccessParser(String sql, String currentCatalog, String currentSchema) {
        this.sql = sql;
        this.tokens = new Tokens(sql);
        this.currentCatalog = currentCatalog;
        this.currentSchema = currentSchema;
    }

    /** Parses a statement. The result is empty if it is not about users, roles or grants. */
    public static Optional<AccessStatement> parse(String sql, String currentSchema) {
        return parse(sql, "weft", currentSchema);
    }

    public static Optional<AccessStatement> parse(String sql, String currentCatalog, String currentSchema) {
        AccessParser parser = new AccessParser(sql, currentCatalog, currentSchema);
        Optional<AccessStatement> statement = Optional.ofNullable(parser.statement());
        if (statement.isPresent()) {
            parser.tokens.expectEnd();
        }
        return statement;
    }

    private AccessStatement statement() {
        if (tokens.accept("CREATE", "USER")) {
            boolean ifNotExists = tokens.accept("IF", "NOT", "EXISTS");
            return new AccessStatement.CreateUser(tokens.name("a user's name"), ifNotExists, password());
        }
        if (tokens.accept("ALTER", "USER")) {
            return new AccessStatement.AlterUser(tokens.name("a user's name"), password());
        }
        if (tokens.accept("CREATE", "ROLE")) {
            boolean ifNotExists = tokens.accept("IF", "NOT", "EXISTS");
            return new AccessStatement.CreateRole(tokens.name("a role's name"), ifNotExists);
        }
        for (Account.Kind kind : List.of(Account.Kind.USER, Account.Kind.ROLE)) {
            if (tokens.accept("DROP", kind.name())) {
                boolean ifExists = tokens.accept("IF", "EXISTS");
                String name = tokens.name("a name");
                Optional<String> heir =
                        tokens.accept("REASSIGN", "OWNED", "TO") ? Optional.of(account()) : Optional.empty();
                return new AccessStatement.Drop(kind, name, ifExists, heir);
            }
            if (tokens.accept("SHOW", kind.name() + "S")) {
                return new AccessStatement.ShowAccounts(kind);
            }
        }
        if (isHandover()) {
            tokens.expect("ALTER");
            Securable object = object();
            tokens.expect("SET");
            tokens.expect("AUTHORIZATION");
            return new AccessStatement.SetOwner(object, account());
        }
        // Trino would accept it, and no right would change.
        if (!new Tokens(sql).accept("SET", "ROLE", "ALL") && tokens.accept("SET", "ROLE")) {
            throw tokens.error(
                    tokens.peek(), "All of a user's roles are always in force, so only SET ROLE ALL is accepted");
        }
        if (tokens.accept("SHOW", "GRANTS")) {
            return new AccessStatement.ShowGrants(tokens.accept("ON") ? Optional.of(object()) : Optional.empty());
        }
        return tokens.accept("GRANT") ? change(true, "TO") : tokens.accept("REVOKE") ? change(false, "FROM") : null;
    }

    /** Looks ahead, since any other {@code ALTER} is not for this parser. */
    private boolean isHandover() {
        var ahead = new Tokens(sql);
        if (Stream.of("SCHEMA", "TABLE", "VIEW", "MODEL").noneMatch(kind -> ahead.accept("ALTER", kind))) {
            return false;
        }
        do {
            ahead.next();
        } while (ahead.accept("."));
        return ahead.accept("SET", "AUTHORIZATION");
    }

    private Password password() {
        if (!tokens.accept("WITH")) {
            tokens.accept("SET");
        }
        tokens.expect("PASSWORD");
        int start = tokens.peek().start();
        boolean hashed = tokens.accept("HASH");
        Token text = tokens.expect(Kind.STRING, "a password in single quotes");
        if (hashed && !PasswordHash.isWellFormed(text.text())) {
            throw tokens.error(text, "Expected pbkdf2-sha256:ROUNDS:SALT:KEY");
        }
        if (text.text().length() < PASSWORD_LENGTH_MIN || text.text().length() > PASSWORD_LENGTH_MAX) {
            throw tokens.error(
                    text, "A password has %d to %d characters".formatted(PASSWORD_LENGTH_MIN, PASSWORD_LENGTH_MAX));
        }
        if (!ISO_8859_1.newEncoder().canEncode(text.text())) {
            throw tokens.error(text, "A password has only characters of ISO-8859-1, since JDBC cannot send others");
        }
        return new Password(text.text(), hashed, start, text.end());
    }

    private AccessStatement change(boolean grant, String preposition) {
        Token first = tokens.peek();
        Set<String> words = tokens.accept("ALL", "PRIVILEGES") ? Set.of("all") : names("a privilege or a role");
        if (!tokens.accept("ON")) {
            tokens.expect(preposition);
            return new AccessStatement.ChangeRoles(grant, words, grantees());
        }
        Securable object = object();
        // INSPECT opens more than the model, and so is granted only by its name.
        Set<Privilege> privileges = words.equals(Set.of("all"))
                ? Sets.filter(object.privileges(), privilege -> !grant || privilege != Privilege.INSPECT)
                : words.stream().map(word -> privilege(word, object, first)).collect(Collectors.toSet());
        tokens.expect(preposition);
        return new AccessStatement.ChangePrivileges(grant, privileges, object, grantees());
    }

    private Privilege privilege(String word, Securable object, Token at) {
        return object.privileges().stream()
                .filter(privilege -> privilege.name().equalsIgnoreCase(word.equals("read") ? "select" : word))
                .findFirst()
                .orElseThrow(() -> tokens.error(
                        at, "The privileges on %s are %s".formatted(object, new TreeSet<>(object.privileges()))));
    }

    private Securable object() {
        if (tokens.accept("CATALOG")) {
            String name = tokens.name("a catalog's name");
            return name.equals("weft") ? new Securable.Catalog() : new Securable.Attached(name);
        }
        if (tokens.accept("MODEL")) {
            return new Securable.Model(path(1, "weft", "a model's name").getLast());
        }
        if (tokens.accept("SCHEMA")) {
            return new Securable.Schema(
                    path(1, currentCatalog, "a schema's name").getLast());
        }
        if (!tokens.accept("TABLE")) {
            tokens.accept("VIEW");
        }
        List<String> path = path(2, currentCatalog, "a table's name");
        return new Securable.Table(
                new SchemaTableName(path.size() == 1 ? currentSchema : path.getFirst(), path.getLast()));
    }

    /** The parts of a qualified name, without the catalog's. */
    private List<String> path(int partsMax, String usualCatalog, String what) {
        Token first = tokens.peek();
        List<String> path = new ArrayList<>();
        do {
            path.add(tokens.name(what));
        } while (path.size() <= partsMax && tokens.accept("."));
        String catalog = path.size() > partsMax ? path.removeFirst() : usualCatalog;
        if (!catalog.equalsIgnoreCase("weft")) {
            throw tokens.error(
                    first,
                    isHandover()
                            ? "Only what is in the catalog weft has an owner"
                            : "Outside the catalog weft, a grant covers a whole catalog: use ON CATALOG, or begin the name with weft");
        }
        return path;
    }

    private Set<String> grantees() {
        Set<String> names = new LinkedHashSet<>();
        do {
            names.add(account());
        } while (tokens.accept(","));
        return names;
    }

    private String account() {
        if (!tokens.accept("USER")) {
            tokens.accept("ROLE");
        }
        return tokens.name("a user or a role");
    }

    private Set<String> names(String what) {
        Set<String> names = new LinkedHashSet<>();
        do {
            names.add(tokens.name(what));
        } while (tokens.accept(","));
        return names;
    }
}
