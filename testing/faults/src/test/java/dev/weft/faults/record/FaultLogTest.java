package dev.weft.faults.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.faults.record.Event.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FaultLogTest {
    @Test
    void pairsEachFaultWithItsEnd() {
        assertThat(FaultLog.parse(
                        List.of("# a comment", "10.5 partition 0,1 host2", "12 kill 7", "15 end node-7", "30 end"),
                        List.of("node-0", "node-1", "node-2")))
                .containsExactly(
                        new Fault("kill", Effect.DOWN, List.of("node-7"), 12_000, 15_000),
                        new Fault("partition", Effect.CUT_OFF, List.of("node-0", "node-1", "node-2"), 10_500, 30_000));
    }
}
