package dev.weft.sql.trino.nodes;

import static io.trino.SystemSessionProperties.REQUIRED_WORKERS_MAX_WAIT_TIME;
import static io.trino.testing.TestingSession.testSessionBuilder;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.Session;
import io.trino.execution.scheduler.NodeSchedulerConfig;
import io.trino.node.TestingInternalNodeManager;
import org.junit.jupiter.api.Test;

final class WorkerWaitTest {
    @Test
    void aStatementThatWaitsInVainIsToldThatItCanBeRetried() {
        var wait = new WorkerWait(
                TestingInternalNodeManager.createDefault(),
                new NodeSchedulerConfig().setIncludeCoordinator(false),
                null);
        Session impatient = testSessionBuilder()
                .setSystemProperty(REQUIRED_WORKERS_MAX_WAIT_TIME, "1ms")
                .build();
        wait.start();
        try {
            assertThatThrownBy(() -> wait.await(impatient))
                    .hasMessageEndingWith("nothing was changed, and the statement can be retried");
        } finally {
            wait.stop();
        }
    }
}
