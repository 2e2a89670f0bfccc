package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.SocketRpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways that are all empty found a cluster only on command, and not where there is one. */
@Execution(ExecutionMode.CONCURRENT)
final class FoundingTest {
    private static final String COMMAND = "run 'weft found'";

    @TempDir
    Path root;

    @Test
    void theOnlyGatewayFoundsAClusterOnlyOnceTheOldWorkerIsStopped() throws IOException {
        try (var cluster = new TestCluster(root, 1, 1)) {
            String worker = "the workers at " + cluster.address(1);
            loseTheFolders(cluster, 0);
            assertThatTheyWait(cluster, worker, 0);
            assertThat(cluster.recoveryFailure()).contains(worker);
            cluster.stop(0);
            assertThatTheyWait(cluster, worker, 0);
            assertThatThrownBy(() -> cluster.found(Founder.HEARING)).hasMessageContaining(worker);

            cluster.stop(1, 0);
            assertThatTheyWait(cluster, COMMAND, 0);
            cluster.found(Duration.ZERO);
            assertThat(cluster.get(0, "key")).isEmpty();
        }
    }

    @Test
    void threeGatewaysStayEmptySoThatOneFolderWhichReturnsIsRecovered() throws IOException {
        try (var cluster = new TestCluster(root, 3, 1)) {
            loseTheFolders(cluster, 0, 1, 2);
            assertThatTheyWait(cluster, "the workers at " + cluster.address(3), 0, 1, 2);

            cluster.stop(0);
            cluster.restore(0);
            cluster.launch(0);
            assertThatThrownBy(() -> cluster.found(Duration.ZERO)).hasMessageStartingWith("Nothing was founded");
            cluster.recover();
            assertThat(cluster.get(3, "key")).contains("confirmed");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void emptyGatewaysWaitThoughNoWorkerIsThereToObject(int count) throws IOException {
        int[] gateways = count == 1 ? new int[] {0} : new int[] {0, 1, 2};
        try (var cluster = new TestCluster(root, count, 0)) {
            loseTheFolders(cluster, gateways);
            assertThatTheyWait(cluster, COMMAND, gateways);
            assertThat(cluster.recoveryFailure()).startsWith("Nothing was recovered");

            cluster.stop(gateways);
            for (int gateway : gateways) {
                cluster.restore(gateway);
            }
            cluster.start(gateways);
            assertThat(cluster.get(0, "key")).contains("confirmed");
        }
    }

    @Test
    void commandsThatAreCutShortOrGivenAtOnceFoundOneCluster() {
        try (var cluster = new TestCluster(root, 3);
                var rpc = new SocketRpc(new Handshake(TestCluster.SECRET, "operator", true), Address::rpcPort)) {
            assertThatTheyWait(cluster, COMMAND, 0, 1, 2);
            rpc.call(Peer.at(cluster.address(0)), Founding.FOUND, null, Duration.ofMinutes(1));

            List<CompletableFuture<Optional<String>>> commands = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> foundUnlessTooLate(cluster), Thread.ofPlatform()::start))
                    .limit(3)
                    .toList();
            String id = cluster.node(0).clusterId();
            assertThat(commands.stream().map(CompletableFuture::join).flatMap(Optional::stream))
                    .containsOnly(id);
            assertThat(List.of(cluster.node(1).clusterId(), cluster.node(2).clusterId()))
                    .containsOnly(id);

            cluster.put(0, "key", "confirmed");
            assertThat(foundUnlessTooLate(cluster)).isEmpty();
            assertThat(cluster.get(1, "key")).contains("confirmed");
        }
    }

    @Test
    void theCommandNeedsTheSecretAndAllGatewaysWithOneList() {
        try (var cluster = new TestCluster(root, 3);
                var hasty = new Founder(TestCluster.SECRET, true, Duration.ZERO, _ -> {});
                var stranger = new Founder(
                        Secret.of("the secret of some other cluster"), true, Duration.ofMinutes(1), _ -> {})) {
            List<Address> first = List.of(cluster.address(0));
            assertThatTheyWait(cluster, "no answer from " + cluster.address(2), 0, 1);
            assertThatThrownBy(() -> stranger.found(first, Duration.ZERO)).hasMessageContaining("different secret");
            assertThatThrownBy(() -> hasty.found(first, Duration.ZERO))
                    .hasMessageContaining("all gateways must be running");

            cluster.nameGateways(0, 2, 3);
            cluster.launch(2);
            cluster.nameGateways(0, 1, 2);
            assertThatThrownBy(() -> cluster.found(Duration.ZERO)).hasMessageContaining("different lists");
        }
    }

    private static Optional<String> foundUnlessTooLate(TestCluster cluster) {
        try {
            return Optional.of(cluster.found(Duration.ZERO));
        } catch (Founder.AlreadyFounded _) {
            return Optional.empty();
        }
    }

    private static void loseTheFolders(TestCluster cluster, int... gateways) throws IOException {
        cluster.put(0, "key", "confirmed");
        cluster.stop(gateways);
        for (int gateway : gateways) {
            cluster.backUp(gateway);
            cluster.wipe(gateway);
        }
    }

    private static void assertThatTheyWait(TestCluster cluster, String reason, int... gateways) {
        cluster.launch(gateways);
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
