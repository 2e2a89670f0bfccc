package dev.weft.training.job;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Behaves as a file's channel does during a sync: an interrupt closes it, and closing waits for the disk. */
public final class HangingSync extends AbstractInterruptibleChannel {
    private final CompletableFuture<Void> begun = new CompletableFuture<>();
    private final CompletableFuture<Void> closing = new CompletableFuture<>();
    private final CompletableFuture<Void> diskAnswers = new CompletableFuture<>();

    /** Hangs until {@link #assertIsInterruptedWithoutHoldingUp} is over. */
    public void sync() {
        begin();
        begun.complete(null);
        diskAnswers.join();
        try {
            end(true);
        } catch (AsynchronousCloseException _) {
            // The thread keeps its interrupt, and ends at its next wait.
        }
    }

    public void assertIsInterruptedWithoutHoldingUp(Runnable stop) {
        try {
            begun.orTimeout(1, MINUTES).join();
            assertThat(CompletableFuture.runAsync(stop, Thread.ofPlatform().daemon()::start))
                    .as("the stop, while the disk does not answer")
                    .succeedsWithin(Duration.ofMinutes(1));
            assertThat(closing).as("the interrupt").succeedsWithin(Duration.ofMinutes(1));
        } finally {
            diskAnswers.complete(null);
        }
    }

    @Override
    protected void implCloseChannel() {
        closing.complete(null);
        diskAnswers.join();
    }
}
