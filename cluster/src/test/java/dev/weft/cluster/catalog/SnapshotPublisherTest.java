package dev.weft.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Indivisible;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SnapshotPublisherTest {
    /** A worker would otherwise go on with listeners that never hear of a change again. */
    @Test
    void runningOutOfMemoryBeforeTheListenersAreToldEndsTheNode() throws InterruptedException {
        var error = new OutOfMemoryError("unable to create native thread");
        var publisher = new SnapshotPublisher(Snapshot.EMPTY, _ -> {
            throw error;
        });
        var uncaught = new CompletableFuture<Throwable>();

        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, failure) -> uncaught.complete(failure))
                .start(() -> assertThatThrownBy(() -> publisher.offer(Snapshot.EMPTY.advance(1, List.of(), List.of())))
                        .isSameAs(error))
                .join();

        assertThat(uncaught).isCompletedWithValue(Indivisible.LEFT_HALF_DONE);
    }
}
