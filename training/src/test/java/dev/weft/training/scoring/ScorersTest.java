package dev.weft.training.scoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.executor.NodeMemory;
import dev.weft.store.Store;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.model.Model;
import dev.weft.training.version.Version;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class ScorersTest {
    /** The store lets the first caller wait until it is cancelled, and shows by another failure that the second has asked it too. */
    @Test
    void aStatementThatWaitsForAScorerLoadsItItselfIfTheFirstIsCancelled() throws InterruptedException {
        var reading = new Semaphore(0);
        var asked = new AtomicBoolean();
        Store store =
                (Store) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Store.class}, (_, _, _) -> {
                    if (asked.getAndSet(true)) {
                        throw new IllegalStateException("asked again");
                    }
                    reading.release();
                    try {
                        new Semaphore(0).acquire();
                    } catch (InterruptedException _) {
                        // The statement has been cancelled.
                    }
                    throw new CancellationException("cancelled");
                });
        var subject = new Scorers.Subject(
                new Model("m", "id", Instant.EPOCH, null, null),
                new Version(1, Instant.EPOCH, "bits", 2, 0, Optional.empty(), 1, null));
        try (ClusterNode node = new MemoryCluster().addNode();
                Scorers scorers = new Scorers(node, store, 1, 1 << 20, new NodeMemory(0))) {
            Thread first = Thread.ofPlatform().start(new FutureTask<>(() -> scorers.of(subject)));
            reading.acquire();
            var scoring = new FutureTask<>(() -> scorers.of(subject));
            Thread second = Thread.ofPlatform().start(scoring);
            while (second.getState() != Thread.State.WAITING) {
                assertThat(second.isAlive()).isTrue();
                Thread.yield();
            }
            first.interrupt();
            assertThatThrownBy(scoring::get).hasRootCauseMessage("asked again");
        }
    }
}
