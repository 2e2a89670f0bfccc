package dev.weft.sql.trino.admission;

import dev.weft.sql.tables.access.QueryNames;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.sql.parser.ParsingException;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.CurrentUser;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.With;
import io.trino.sql.tree.WithQuery;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Finds the {@link QueryNames} of a query without an engine. */
public final class NamesInQueries {
    private final String catalog;
    private final String schema;
    private final Set<CatalogSchemaTableName> tables = new LinkedHashSet<>();
    private boolean sameForAll = true;

    private NamesInQueries(String catalog, String schema) {
        this.catalog = catalog;
        this.schema = schema;
    }

    public static QueryNames of(String sql, String catalog, String schema) {
        try {
            return of(new SqlParser().createStatement(sql), catalog, schema);
        } catch (ParsingException | StackOverflowError _) {
            return new QueryNames(Set.of(), false);
        }
    }

    public static QueryNames of(Statement statement, String catalog, String schema) {
        var names = new NamesInQueries(catalog, schema);
        try {
            names.visit(statement, Set.of());
        } catch (StackOverflowError _) {
            names.sameForAll = false;
        }
        return new QueryNames(names.tables, names.sameForAll);
    }

    /** @param local the names that a {@code WITH} has defined here */
    private void visit(Node node, Set<String> local) {
        switch (node) {
            case CurrentUser _ -> sameForAll = false;
            case Table table -> add(table.getName().getParts().reversed(), local);
            case Query query
            when query.getWith().isPresent() -> {
                Set<String> inside = visit(query.getWith().orElseThrow(), local);
                query.getChildren().stream()
                        .filter(child -> !(child instanceof With))
                        .forEach(child -> visit(child, inside));
            }
            default -> node.getChildren().forEach(child -> visit(child, local));
        }
    }

    private Set<String> visit(With with, Set<String> outer) {
        Set<String> local = new HashSet<>(outer);
        for (WithQuery named : with.getQueries()) {
            String name = named.getName().getValue().toLowerCase(Locale.ENGLISH);
            if (with.isRecursive()) {
                local.add(name);
            }
            visit(named.getQuery(), local);
            local.add(name);
        }
        return local;
    }

    /** @param parts of a name, from the last to the first */
    private void add(List<String> parts, Set<String> local) {
        if (parts.size() > 1 || !local.contains(parts.getFirst())) {
            tables.add(new CatalogSchemaTableName(
                    parts.size() > 2 ? parts.get(2) : catalog,
                    parts.size() > 1 ? parts.get(1) : schema,
                    parts.getFirst()));
        }
    }
}
