package dev.weft.training.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.training.job.driver.OwedChecks;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job whose time is up, on a model that owes the checks of three versions. */
final class OwedChecksTest {
    private StagedModel staged;
    private RunId run;

    @BeforeEach
    void start(@TempDir Path directory) {
        staged = new StagedModel(directory);
        List<Version> owing = List.of(
                staged.train(0.5f).owing(List.of(1L)),
                staged.train(0.3f).owing(List.of(1L, 2L)),
                staged.train(0.4f).owing(List.of(1L, 2L, 3L)));
        run = staged.submit(new TrainRequest.For(Duration.ofMillis(1)), UnaryOperator.identity());
        staged.gateway.catalog().update(snapshot -> Jobs.amend(snapshot, staged.job(), owing));
    }

    @AfterEach
    void close() {
        staged.close();
    }

    @Test
    void checksThatWereMadeBeforeTheRestWereCancelledAreNotMadeAgain() {
        var checks = new OwedChecks(staged.gateway, staged.store, staged);
        List<Long> scored = new ArrayList<>();
        staged.whileScoring = version -> {
            scored.add(version.number());
            if (scored.size() == 2) {
                throw new CancellationException();
            }
        };
        assertThatThrownBy(() -> checks.makeUp(staged.now(), staged.job())).isInstanceOf(CancellationException.class);
        assertThat(staged.latest().unchecked()).containsExactly(2L, 3L);

        checks.makeUp(staged.now(), staged.job());
        assertThat(scored).containsExactly(1L, 2L, 2L, 3L);
        assertThat(staged.latest().unchecked()).isEmpty();
        assertThat(staged.latest().trend()).contains(new HoldoutTrend(3, 0.4f, 2, 0.3f, 1, false));
    }

    @Test
    void aJobThatEndsBeforeTheyAreMadeSaysSo() {
        staged.finish(run);
        assertThat(staged.job().ending().orElseThrow().unpublishedBecause().orElseThrow())
                .contains("skipped checks", "3 are left");
    }
}
