package dev.weft.training.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.testkit.MemoryCatalog;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionEdit;
import dev.weft.training.version.Versions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each version is made by a job of its own, of which the catalog has no record, and only one version is kept. */
final class ThirdCopyPolicyTest implements Clock {
    private static final SourceQuery QUERY = new SourceQuery("SELECT 1", "weft", "main", "test");
    private static final FileRef FILE = new FileRef(new FileId(1, 1), 0, 4, 0, true);
    private static final Model MODEL = new Model(
            "m",
            "id",
            Instant.EPOCH,
            ModelDefinition.of(Map.of("label", "y", "keep_versions", 1L), QUERY, Optional.empty()),
            new Model.Inputs(FILE, 1, 2, 10, 0));

    private final MemoryCatalog catalog = new MemoryCatalog();
    private ThirdCopyPolicy thirdCopyPolicy = startedAfresh(Duration.ZERO);
    private long now;

    @BeforeEach
    void createModel() {
        catalog.update(snapshot -> ModelChanges.create(snapshot, MODEL).build());
    }

    @ParameterizedTest(name = "after a copy of {0} s, the next is due in {1} minutes")
    @CsvSource({"1, 5", "6, 10", "600, 30"})
    void aModelThatNeverRestsIsCopiedAsOftenAsIsCheap(int copySeconds, int minutes) {
        assertThat(minutesUntilDue(true)).isEqualTo(5);
        secure(Duration.ofSeconds(copySeconds));

        assertThat(minutesUntilDue(true)).isEqualTo(minutes);
        assertThat(Versions.all(catalog.snapshot(), MODEL))
                .extracting(Version::minCopies)
                .containsExactly(3, 2);
    }

    @Test
    void aModelAtRestIsCopiedOnceHoweverLongThatTakes() {
        commit(2);
        secure(Duration.ofMinutes(10));
        sleep(Duration.ofDays(1));
        assertThat(thirdCopyPolicy.due(catalog.snapshot())).isEmpty();

        commit(2);
        assertThat(minutesUntilDue(false)).isEqualTo(5);
    }

    @ParameterizedTest(name = "training: {0}, the time of day is off by {1} minutes")
    @CsvSource({"true, 0, 2", "false, 0, 2", "true, -60, 5", "false, 60, 0"})
    void theWaitGoesOnWhenEveryGatewayRestarts(boolean training, int clockErrorMinutes, int minutesLeft) {
        commit(2);
        sleep(Duration.ofMinutes(3));
        assertThat(thirdCopyPolicy.due(catalog.snapshot())).isEmpty();

        thirdCopyPolicy = startedAfresh(Duration.ofMinutes(clockErrorMinutes));
        assertThat(minutesUntilDue(training)).isEqualTo(minutesLeft);
    }

    private ThirdCopyPolicy startedAfresh(Duration clockError) {
        return new ThirdCopyPolicy(this, () -> Instant.EPOCH.plusNanos(now).plus(clockError), Duration.ofMinutes(5));
    }

    private int minutesUntilDue(boolean training) {
        for (int minutes = 0; minutes < 600; minutes++) {
            if (training) {
                commit(2);
            }
            if (!thirdCopyPolicy.due(catalog.snapshot()).isEmpty()) {
                return minutes;
            }
            sleep(Duration.ofMinutes(1));
        }
        throw new AssertionError("It was never due");
    }

    private void secure(Duration took) {
        commit(Version.SAFE_COPIES);
        thirdCopyPolicy.copied(MODEL, took);
    }

    private void commit(int copies) {
        catalog.update(snapshot -> {
            long latest = Versions.latestNumber(snapshot, MODEL);
            return new VersionEdit(Transaction.on(snapshot), MODEL)
                    .append(
                            new TrainingRecipe(latest, MODEL, new FrozenQuery(QUERY, "", List.of(), List.of(), 0)),
                            new Version(
                                    latest + 1,
                                    Instant.EPOCH.plusNanos(now),
                                    "bits",
                                    copies,
                                    4,
                                    Optional.empty(),
                                    latest,
                                    FILE))
                    .apply()
                    .build();
        });
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void sleep(Duration duration) {
        now += duration.toNanos();
    }
}
