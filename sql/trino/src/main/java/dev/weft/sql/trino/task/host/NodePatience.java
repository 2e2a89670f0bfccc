package dev.weft.sql.trino.task.host;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.inject.Inject;
import com.google.inject.Singleton;
import io.trino.spi.QueryId;
import java.time.Duration;

/**
 * How much longer than usual a query waits for a silent node, counted in restarts of a client's statement. A scan of a
 * model's source is never restarted, only begun anew, so it goes by how many scans its gateway has lately lost to
 * nodes. That lets it end on a cluster where one node or another is always silent. See journal/estate.md.
 */
@Singleton
public final class NodePatience {
    /** A scan has more to lose than a statement, and no client waits for it. */
    private static final int RESTARTS_OF_A_LOSS = 4;

    private static final int LOSSES_MAX = 2;
    private static final Duration MEMORY = Duration.ofMinutes(30);

    private final Cache<QueryId, Boolean> lost;
    private final Cache<QueryId, Integer> granted;

    @Inject
    NodePatience() {
        this(Ticker.systemTicker());
    }

    NodePatience(Ticker ticker) {
        lost = CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(MEMORY).build();
        granted = CacheBuilder.newBuilder()
                .ticker(ticker)
                .expireAfterAccess(MEMORY)
                .build();
    }

    /** Called on a scan's gateway, which passes the result on with each task. */
    public void beginScan(QueryId scan) {
        // Without this, the size would count what has expired.
        lost.cleanUp();
        grant(scan, RESTARTS_OF_A_LOSS * (int) Math.min(LOSSES_MAX, lost.size()));
    }

    public void loseScan(QueryId scan) {
        lost.put(scan, true);
    }

    void grant(QueryId query, int restarts) {
        if (restarts > 0) {
            granted.put(query, restarts);
        }
    }

    public int of(QueryId query) {
        Integer restarts = granted.getIfPresent(query);
        return restarts == null ? 0 : restarts;
    }
}
