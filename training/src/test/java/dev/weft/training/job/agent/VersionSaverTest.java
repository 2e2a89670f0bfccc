package dev.weft.training.job.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.rpc.Peer;
import dev.weft.executor.FrozenVersion;
import dev.weft.language.Slot;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.job.HangingSync;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.version.BlockShape;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VersionSaverTest {
    private static final class ManualClock implements Clock {
        private final AtomicLong nanos = new AtomicLong();

        @Override
        public long nanos() {
            return nanos.get();
        }

        @Override
        public void sleep(Duration duration) {
            nanos.addAndGet(duration.toNanos());
        }
    }

    @Test
    void aSaveSaysForHowLongItsBytesHaveNotMoved(@TempDir Path directory) {
        var clock = new ManualClock();
        var turns = new Phaser(2);
        Runnable letTheTestLook = () -> {
            turns.arriveAndAwaitAdvance();
            turns.arriveAndAwaitAdvance();
        };
        var tile = new FrozenVersion.Tile(new Slot("weights", List.of()), Rect.of(1024, 512), Matrix.zeros(1024, 512));
        FrozenVersion.Source source = reader -> {
            letTheTestLook.run();
            reader.accept(tile);
            letTheTestLook.run();
        };
        try (ClusterNode node = new MemoryCluster().addNode();
                Store store = StoreNode.start(node, directory);
                var saver = new VersionSaver(store, clock, new BlockShape(64, 64), reporterOf(node))) {
            assertThat(saver.standstillMillis()).isEmpty();
            clock.sleep(Duration.ofSeconds(1));
            saver.save(
                    new FrozenVersion(1, List.of(source), () -> {}),
                    store.openLease("test").lease());

            turns.arriveAndAwaitAdvance();
            clock.sleep(Duration.ofSeconds(7));
            assertThat(saver.standstillMillis()).hasValue(7_000);
            turns.arriveAndAwaitAdvance();

            turns.arriveAndAwaitAdvance();
            assertThat(saver.standstillMillis()).hasValue(0);
            turns.arriveAndAwaitAdvance();

            // One machine cannot keep a version, so the save fails. It must not seem to go on.
            while (saver.standstillMillis().isPresent()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            }
        } finally {
            turns.forceTermination();
        }
    }

    /** A node closes a run under the lock that it needs to start any other. */
    @Test
    void closingDoesNotWaitForADisk(@TempDir Path directory) {
        var disk = new HangingSync();
        FrozenVersion.Source source = _ -> disk.sync();
        try (ClusterNode node = new MemoryCluster().addNode();
                Store store = StoreNode.start(node, directory)) {
            var saver = new VersionSaver(store, Clock.SYSTEM, new BlockShape(64, 64), reporterOf(node));
            var stopped = new CompletableFuture<Thread>();
            saver.save(
                    new FrozenVersion(1, List.of(source), () -> stopped.complete(Thread.currentThread())),
                    store.openLease("test").lease());
            disk.assertIsInterruptedWithoutHoldingUp(saver::close);
            // The save must have let go of the folder before that is deleted.
            Uninterruptibles.joinUninterruptibly(stopped.join());
        }
    }

    private static ProgressReporter reporterOf(ClusterNode node) {
        var self = new Peer.Named(node.self().id(), node.self().address());
        return new ProgressReporter(
                node, new AttemptAssignment(new RunId(1, 1), self, null, null, List.of(), Optional.empty()));
    }
}
