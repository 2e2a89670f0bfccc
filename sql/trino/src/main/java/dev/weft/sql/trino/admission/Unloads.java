package dev.weft.sql.trino.admission;

import static io.trino.spi.StandardErrorCode.READ_ONLY_VIOLATION;

import dev.weft.sql.spi.query.ResultEncoding;
import io.trino.Session;
import io.trino.spi.TrinoException;
import io.trino.spi.resourcegroups.QueryType;
import io.trino.sql.tree.Statement;
import io.trino.util.StatementUtils;
import java.util.Set;

/** Keeps an unload from changing anything, since its client sends it again by itself after a failure. */
public final class Unloads {
    private static final Set<QueryType> READING = Set.of(QueryType.SELECT, QueryType.EXPLAIN, QueryType.DESCRIBE);

    private Unloads() {}

    /** One of Weft's own statements passes for a query here, and is checked when it is about to run. */
    static void check(Session session, Statement statement) {
        if (StatementUtils.getQueryType(statement).filter(READING::contains).isEmpty()) {
            checkMayChange(session);
        }
    }

    public static void checkMayChange(Session session) {
        if (!session.getSystemProperties()
                .getOrDefault(ResultEncoding.PROPERTY, "")
                .isEmpty()) {
            throw new TrinoException(
                    READ_ONLY_VIOLATION, "an unload only reads, so this statement was not run; use weft sql for it");
        }
    }
}
