package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.spi.QueryId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class LateReadersTest {
    private static final QueryId ID = new QueryId("q");

    private final LateReaders readers = new LateReaders();

    @Test
    void aClientThatLeavesOneRowUnconfirmedHoldsUpAStopForSeconds() {
        readers.awaitReader(ID, 0);
        readers.replied(ID, 1);
        readers.pass(Duration.ofSeconds(4));
        assertThat(readers.areDue()).isTrue();

        readers.pass(Duration.ofSeconds(1));
        assertThat(readers.areDue()).isFalse();
    }

    @Test
    void aReaderOfManyRowsGetsTwoMinutesHoweverSmallItsLatestReply() {
        readers.awaitReader(ID, 1_000_000);
        readers.pass(Duration.ofMinutes(1));
        readers.replied(ID, 0);
        readers.pass(Duration.ofSeconds(119));
        assertThat(readers.areDue()).isTrue();

        readers.pass(Duration.ofSeconds(1));
        assertThat(readers.areDue()).isFalse();
    }
}
