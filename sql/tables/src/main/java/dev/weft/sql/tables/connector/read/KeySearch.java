package dev.weft.sql.tables.connector.read;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.IntegerType.INTEGER;

import io.airlift.slice.Slice;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Drops the rows that lack the one key that a lookup asks for. The engine would too, but with code that it generates for
 * each new key, and that is therefore interpreted or compiled afresh for every lookup. It still checks the rows left.
 */
final class KeySearch implements ConnectorPageSource {
    private static final Set<Type> WHOLE_NUMBERS = Set.of(BIGINT, INTEGER, DATE);

    /** If more rows of one page than this have the value, it is no key, and the engine's own filter is the faster. */
    private static final int MATCHES_MAX = 64;

    private final ConnectorPageSource rows;
    private final int channel;
    private final Type type;
    private final Object key;
    private boolean givenUp;

    private KeySearch(ConnectorPageSource rows, int channel, Domain domain) {
        this.rows = rows;
        this.channel = channel;
        this.type = domain.getType();
        this.key = domain.getSingleValue();
    }

    /** @param fields the fields of the source's columns, by which the predicate names them */
    static ConnectorPageSource over(ConnectorPageSource rows, List<String> fields, TupleDomain<String> predicate) {
        Map<String, Domain> domains = predicate.getDomains().orElse(Map.of());
        for (int channel = 0; channel < fields.size(); channel++) {
            Domain domain = domains.get(fields.get(channel));
            if (domain != null
                    && domain.isSingleValue()
                    && (WHOLE_NUMBERS.contains(domain.getType()) || domain.getType() instanceof VarcharType)) {
                return new KeySearch(rows, channel, domain);
            }
        }
        return rows;
    }

    @Override
    public SourcePage getNextSourcePage() {
        SourcePage page = rows.getNextSourcePage();
        if (page == null || givenUp) {
            return page;
        }
        Block keys = page.getBlock(channel);
        int[] matches = new int[MATCHES_MAX];
        int count = 0;
        for (int row = 0; row < keys.getPositionCount(); row++) {
            if (!keys.isNull(row) && isKey(keys, row)) {
                if (count == MATCHES_MAX) {
                    givenUp = true;
                    return page;
                }
                matches[count++] = row;
            }
        }
        // The other columns stay unread, since the rest of the condition may yet drop these rows.
        page.selectPositions(matches, 0, count);
        return count == 0 ? null : page;
    }

    private boolean isKey(Block keys, int row) {
        return key instanceof Slice text
                ? text.equals(type.getSlice(keys, row))
                : type.getLong(keys, row) == (long) key;
    }

    @Override
    public boolean isFinished() {
        return rows.isFinished();
    }

    @Override
    public long getCompletedBytes() {
        return rows.getCompletedBytes();
    }

    @Override
    public OptionalLong getCompletedPositions() {
        return rows.getCompletedPositions();
    }

    @Override
    public long getReadTimeNanos() {
        return rows.getReadTimeNanos();
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }
}
