package dev.weft.training.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.language.Cancellation;
import dev.weft.language.Precision;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class BoundProgramsTest {
    private static final BoundPrograms.Text TEXT = new BoundPrograms.Text(
            """
            w[0] AS (SELECT r, c, m FROM TABLE(random_blocks(4, 4))),
            w[i:1...] AS (SELECT r, c, tanh(m) AS m FROM w[i-1])""", new Signature(4, 1, 0, 7, Map.of()), ProgramCompiler.PLAIN_DESCENT, Precision.FLOAT32, false);

    @Test
    void aBindingThatIsCancelledFailsNobodyElse() throws Exception {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> cancelled = new CompletableFuture<>();
        Runnable check = () -> {
            begun.complete(null);
            cancelled.join();
        };
        var first = new FutureTask<>(() -> Cancellation.during(check, () -> BoundPrograms.get(TEXT)));
        Thread.ofPlatform().start(first);
        begun.join();
        var second = new FutureTask<>(() -> BoundPrograms.get(TEXT));
        Thread.ofPlatform().start(second);

        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> BoundPrograms.get(TEXT)).isInstanceOf(CancellationException.class);
        assertThat(Thread.interrupted()).isTrue();

        cancelled.cancel(true);
        assertThatThrownBy(first::get).hasCauseInstanceOf(CancellationException.class);
        assertThat(second.get()).isSameAs(BoundPrograms.get(TEXT));
    }
}
