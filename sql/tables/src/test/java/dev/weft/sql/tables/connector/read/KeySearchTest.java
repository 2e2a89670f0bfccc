package dev.weft.sql.tables.connector.read;

import static io.airlift.slice.Slices.utf8Slice;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.spi.statement.ResultRows;
import io.trino.spi.Page;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.FixedPageSource;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class KeySearchTest {
    private static final int ROWS = 1000;

    @Test
    void onlyTheRowsWithTheKeyReachTheEngine() {
        assertThat(idsWhere("id", Domain.singleValue(BIGINT, 700L))).containsExactly(700L);
        assertThat(idsWhere("name", Domain.singleValue(VARCHAR, utf8Slice("n7"))))
                .containsExactly(7L, 307L, 607L, 907L);
        assertThat(idsWhere("id", Domain.singleValue(BIGINT, -1L))).isEmpty();
    }

    @Test
    void aNullIsNotTakenForZero() {
        assertThat(idsWhere("rare", Domain.singleValue(BIGINT, 0L))).containsExactly(500L);
    }

    @Test
    void whatIsNoLookupIsLeftToTheEngine() {
        assertThat(idsWhere("odd", Domain.singleValue(BIGINT, 1L))).hasSize(ROWS);
        assertThat(idsWhere("rare", Domain.singleValue(BIGINT, 0L, true))).hasSize(ROWS);
        assertThat(idsWhere("id", Domain.multipleValues(BIGINT, List.of(1L, 2L))))
                .hasSize(ROWS);
        assertThat(idsWhere("unread", Domain.singleValue(BIGINT, 1L))).hasSize(ROWS);
    }

    private static List<Long> idsWhere(String field, Domain domain) {
        ConnectorPageSource source = KeySearch.over(
                new FixedPageSource(List.of(page(0, ROWS / 2), page(ROWS / 2, ROWS))),
                List.of("id", "name", "odd", "rare"),
                TupleDomain.withColumnDomains(Map.of(field, domain)));
        List<Long> ids = new ArrayList<>();
        while (!source.isFinished()) {
            SourcePage page = source.getNextSourcePage();
            for (int row = 0; page != null && row < page.getPositionCount(); row++) {
                ids.add(BIGINT.getLong(page.getBlock(0), row));
            }
        }
        return ids;
    }

    private static Page page(long from, long to) {
        return ResultRows.toPage(
                List.of(BIGINT, VARCHAR, BIGINT, BIGINT),
                LongStream.range(from, to)
                        .mapToObj(id -> Arrays.<Object>asList(id, "n" + id % 300, id % 2, id == 500 ? 0L : null))
                        .toList());
    }
}
