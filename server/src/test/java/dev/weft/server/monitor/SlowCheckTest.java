package dev.weft.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class SlowCheckTest {
    private volatile CompletableFuture<String> result = CompletableFuture.completedFuture("first");

    @Test
    void anOverdueCheckGivesItsLastResult() {
        var check = new SlowCheck<>(() -> result.join(), () -> true);
        assertThat(check.get()).isEqualTo("first");
        result = new CompletableFuture<String>().completeOnTimeout("waited for", 1, TimeUnit.MINUTES);
        assertThat(check.get()).isEqualTo("first");
        result.complete("done");
    }

    @Test
    void theFirstCheckIsWaitedForAndSoIsOneThatMayBeMoreThanSlow() {
        result = late("first");
        assertThat(new SlowCheck<>(() -> result.join(), () -> true).get()).isEqualTo("first");

        var check = new SlowCheck<>(() -> result.join(), () -> false);
        assertThat(check.get()).isEqualTo("first");
        result = late("second");
        assertThat(check.get()).isEqualTo("second");
    }

    private static CompletableFuture<String> late(String value) {
        return new CompletableFuture<String>().completeOnTimeout(value, 800, TimeUnit.MILLISECONDS);
    }
}
