package dev.weft.training.job.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.training.source.ClassChances;
import dev.weft.training.source.DrawnRows;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.Standing;
import dev.weft.training.version.Version;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ModelFootprintTest {
    private static final int KEY_AND_ROOTS_BYTES = 170;

    @Test
    void aCheckpointTakesNoMoreThanItsJobWasCharged() {
        var file = new FileRef(new FileId(1L << 40, Long.MAX_VALUE), 1000, 1 << 20, Integer.MAX_VALUE, true);
        var checkpoint = new Version(
                1_000_000,
                Instant.ofEpochSecond(1_800_000_000, 123_456_789),
                "0123456789abcdef",
                2,
                72_000_000_000L,
                Optional.of(1 / 3f),
                1L << 40,
                file,
                Optional.of(new HoldoutTrend(1_000_000, 1 / 3f, 1_000_000, 1 / 3f, 10, false)),
                Optional.of(1 / 3.0),
                Optional.of(new Version.HeldOut(file, Optional.of(1 / 3f))),
                Optional.empty(),
                false,
                new Standing(
                        Optional.empty(),
                        0.12345678f,
                        0,
                        Optional.of(0.12345678f),
                        false,
                        Optional.of(Long.MIN_VALUE),
                        true,
                        Optional.empty()),
                List.of(),
                Optional.of(new DrawnRows(new TreeMap<>(Map.of(0, 1L << 36)), 1L << 36)));
        String json = Json.write(checkpoint);

        assertThat(Json.read(json, Version.class)).isEqualTo(checkpoint);
        assertThat(json.length() + KEY_AND_ROOTS_BYTES)
                .isLessThanOrEqualTo(ModelFootprint.versionBytes(ClassChances.AUTO));
        assertThat(Json.write(checkpoint.having(Optional.empty())).length() + KEY_AND_ROOTS_BYTES)
                .isLessThanOrEqualTo(ModelFootprint.versionBytes(ClassChances.EQUAL));
    }

    /** A user may own a 64th of the heap, and the serial collector leaves 494 MB of the smallest. */
    @Test
    void theMostCheckpointsThatAModelMayKeepFitTheSmallestGateway() {
        assertThat(10_000L * ModelFootprint.versionBytes(ClassChances.EQUAL)).isLessThan((494 << 20) / 64);
    }
}
