package dev.weft.training.scoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

final class SharedPiecesTest {
    @Test
    void theCallerDoesEveryPieceIfNoThreadIsFreeAndLateHelpersDoNothing() {
        List<Runnable> waiting = new ArrayList<>();
        List<Integer> done = new ArrayList<>();
        SharedPieces.run(3, 8, waiting::add, pieces -> {
            do {
                done.add(pieces.next());
            } while (done.getLast() >= 0);
        });
        assertThat(waiting).hasSize(2);
        waiting.forEach(Runnable::run);
        assertThat(done).containsExactly(0, 1, 2, -1);
    }

    @Test
    void aFailureStopsTheHelpersAndIsTheOneThatIsThrown() {
        var helping = new Semaphore(0);
        Thread caller = Thread.currentThread();
        assertThatThrownBy(() -> SharedPieces.run(2, 2, Thread.ofPlatform()::start, _ -> {
                    if (Thread.currentThread().equals(caller)) {
                        helping.acquireUninterruptibly();
                        throw new IllegalStateException("a bad row");
                    }
                    helping.release();
                    ScoringThrottle.nap(Long.MAX_VALUE);
                }))
                .hasMessage("a bad row");
    }
}
