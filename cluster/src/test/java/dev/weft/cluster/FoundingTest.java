package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gateways that are all empty found no new cluster beside a worker of the old one. */
@Execution(ExecutionMode.CONCURRENT)
final class FoundingTest {
    @TempDir
    Path root;

    @Test
    void theOnlyGatewayFoundsAClusterOnlyOnceTheOldWorkerIsStopped() throws IOException {
        try (var cluster = new TestCluster(root, 1, 1)) {
            assertThatTheyWaitOnEmptyFolders(cluster, 0);
            assertThat(cluster.recoveryFailure()).contains("the workers at " + cluster.address(1));
            cluster.stop(0);
            assertThatTheyWait(cluster, 0);

            cluster.stop(1, 0);
            cluster.start(0);
            assertThat(cluster.get(0, "key")).isEmpty();
        }
    }

    @Test
    void threeGatewaysStayEmptySoThatOneFolderWhichReturnsIsRecovered() throws IOException {
        try (var cluster = new TestCluster(root, 3, 1)) {
            assertThatTheyWaitOnEmptyFolders(cluster, 0, 1, 2);

            cluster.stop(0);
            cluster.restore(0);
            cluster.launch(0);
            cluster.recover();
            assertThat(cluster.get(3, "key")).contains("confirmed");
        }
    }

    private static void assertThatTheyWaitOnEmptyFolders(TestCluster cluster, int... gateways) throws IOException {
        cluster.put(0, "key", "confirmed");
        cluster.stop(gateways);
        cluster.backUp(0);
        for (int gateway : gateways) {
            cluster.wipe(gateway);
        }
        assertThatTheyWait(cluster, gateways);
    }

    private static void assertThatTheyWait(TestCluster cluster, int... gateways) {
        cluster.launch(gateways);
        String reason = "the workers at " + cluster.address(gateways.length);
        for (int gateway : gateways) {
            await(
                    "the gateway to start, or to give its reason",
                    () -> cluster.nodeIfStarted(gateway).isPresent()
                            || cluster.whyEmptyGatewayWaits(gateway).contains(reason));
            assertThat(cluster.nodeIfStarted(gateway))
                    .as("the founder of a second cluster")
                    .isEmpty();
        }
    }
}
