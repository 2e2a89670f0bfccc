package dev.weft.sql.trino.task.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.trino.spi.QueryId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class NodePatienceTest {
    private Duration now = Duration.ZERO;
    private final NodePatience patience = new NodePatience(new Ticker() {
        @Override
        public long read() {
            return now.toNanos();
        }
    });

    @Test
    void eachLostScanMakesTheNextMorePatientUpToALimitAndForAWhile() {
        assertThat(begin("a")).isZero();
        patience.loseScan(new QueryId("a"));
        patience.loseScan(new QueryId("a"));
        assertThat(begin("b")).as("however many of its tasks failed").isEqualTo(4);
        patience.loseScan(new QueryId("b"));
        assertThat(begin("c")).isEqualTo(8);
        patience.loseScan(new QueryId("c"));
        assertThat(begin("d")).isEqualTo(8);
        assertThat(patience.of(new QueryId("of_a_client"))).isZero();

        now = Duration.ofHours(1);
        assertThat(begin("e")).isZero();
    }

    private int begin(String scan) {
        patience.beginScan(new QueryId(scan));
        return patience.of(new QueryId(scan));
    }
}
