package dev.weft.sql.tables.connector.scope;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import com.google.common.cache.CacheBuilder;
import io.trino.spi.TrinoException;
import java.util.concurrent.ConcurrentMap;

/**
 * Settles a race for each statement that writes rows. Its commit runs in a task, and the statement can be failed from
 * outside at any moment. Either the commit begins first, or its client may be told that nothing was changed: never both.
 */
public final class WriteOutcomes {
    /**
     * How many statements' outcomes are remembered. A client that is waiting hears of its failure long before so many
     * other statements have written or failed.
     */
    private static final int REMEMBERED_MAX = 20_000;

    private final ConcurrentMap<String, Boolean> commits = CacheBuilder.newBuilder()
            .maximumSize(REMEMBERED_MAX)
            .<String, Boolean>build()
            .asMap();

    public void beginCommit(String queryId) {
        if (!commits.computeIfAbsent(queryId, _ -> true)) {
            throw new TrinoException(GENERIC_USER_ERROR, "The statement has ended");
        }
    }

    /** Makes sure that the statement will never commit. Returns false if its commit has already begun. */
    public boolean ruleOutCommit(String queryId) {
        return !commits.computeIfAbsent(queryId, _ -> false);
    }
}
