package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.SocketRpc;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Only the first gateway still has a confirmed change. While it runs, no recovery may go on without its log. */
@Execution(ExecutionMode.CONCURRENT)
final class RecoveryBesideRunningGatewayTest {
    private TestCluster cluster;

    @BeforeEach
    void leaveTheChangeOnOneDisk(@TempDir Path root) throws IOException {
        cluster = new TestCluster(root, 3, 0);
        cluster.stop(2);
        cluster.put(0, "key", "confirmed");
        cluster.stop(1);
        cluster.wipe(1);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void oneThatCannotOpenItsCatalogIsWaitedForEvenIfTheOperatorLeavesItOut() throws IOException {
        cluster.stop(0);
        Path folder = CatalogFiles.of(cluster, 0).root();
        Path aside = Files.move(folder, folder.resolveSibling("aside"));
        Files.createFile(folder);
        cluster.launch(0);
        await("its failure", () -> cluster.whyEmptyGatewayWaits(0).contains("cannot open the catalog"));
        assertThatTheRecoveryIsRefused();
        cluster.nameGateways(1, 2);
        assertThat(cluster.recoveryFailure()).contains(refusal());

        cluster.nameGateways(0, 1, 2);
        cluster.stop(0);
        Files.delete(folder);
        Files.move(aside, folder);
        cluster.launch(0);
        assertThatTheChangeIsKept();
    }

    @Test
    void oneThatIsStartingIsWaitedFor() {
        cluster.stop(0);
        try (var starting = new SocketRpc(new Handshake(TestCluster.SECRET, "starting", true), Address::raftPort)) {
            starting.listen(portOfTheFirst(), Thread.ofVirtual().factory());
            assertThatTheRecoveryIsRefused();
        }
    }

    /** The kernel accepts connections for a paused process. */
    @Test
    void oneThatIsPausedIsWaitedFor() throws IOException {
        cluster.stop(0);
        try (var paused = new ServerSocket()) {
            paused.bind(portOfTheFirst(), 4096);
            assertThatTheRecoveryIsRefused();
        }
    }

    @Test
    void oneThatOnlyTheOperatorReachesIsWaitedFor() {
        cluster.isolate(0);
        assertThatTheRecoveryIsRefused();
        cluster.heal();
        assertThatTheChangeIsKept();
    }

    private InetSocketAddress portOfTheFirst() {
        return cluster.address(0).socket(cluster.address(0).raftPort());
    }

    private String refusal() {
        return "the gateway at %s is running".formatted(cluster.address(0));
    }

    private void assertThatTheRecoveryIsRefused() {
        cluster.launch(1, 2);
        await(
                "the others to wait",
                () -> cluster.whyEmptyGatewayWaits(1).endsWith("no answer from " + cluster.address(0)));
        assertThat(cluster.recoveryFailure()).contains(refusal());
    }

    private void assertThatTheChangeIsKept() {
        assertThat(cluster.get(2, "key")).contains("confirmed");
    }
}
