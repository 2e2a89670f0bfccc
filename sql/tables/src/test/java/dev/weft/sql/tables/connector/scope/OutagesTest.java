package dev.weft.sql.tables.connector.scope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.CatalogUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class OutagesTest {
    private Duration now = Duration.ZERO;
    private final Outages outages = new Outages(Reflection.newProxy(Clock.class, (_, _, _) -> now.toNanos()));

    @Test
    void aStatementWaitsOnlyOnceAndANewOneAsksForItself() {
        Outages.OfStatement listing = outages.new OfStatement();
        for (int restart = 0; restart < 6; restart++) {
            failToReachTheCatalog(listing);
        }
        assertThat(now).isEqualTo(CatalogRetries.PATIENCE);
        assertThat(outages.new OfStatement().unlessKnown(() -> "answer")).isEqualTo("answer");
    }

    @Test
    void statementsThatQueuedBehindACommitFailTogether() {
        List<Outages.OfStatement> queued =
                Stream.generate(() -> outages.new OfStatement()).limit(100).toList();
        now = Duration.ofSeconds(30);
        queued.forEach(this::failToReachTheCatalog);
        assertThat(now).isLessThan(Duration.ofSeconds(40));
    }

    private void failToReachTheCatalog(Outages.OfStatement statement) {
        assertThatThrownBy(() -> statement.unlessKnown(() -> {
                    now = now.plus(CatalogRetries.PATIENCE);
                    throw new CatalogUnavailable("No majority answers");
                }))
                .isInstanceOf(CatalogUnavailable.class);
    }
}
