package dev.weft.training.job.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.knownbugs.KnownBug;
import dev.weft.language.ExtraInputs;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.Version;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The first job of a model with a strict limit, whose fit saw 29.9% of NULL labels in a sample of rows that have 30%. */
final class ObjectionsTest {
    private static final FileRef FILE = new FileRef(new FileId(1, 1), 0, 4, 0, true);

    @Test
    void theErrorOfTheFitsSampleIsAllowedFor() {
        assertThat(objectionIfRecorded(250_000)).isEmpty();
    }

    /** Only its encoding says that there was a sample. */
    @Test
    @KnownBug(value = "format-5-model-has-no-allowance-for-its-sample", failsWith = "for a NULL label")
    void soItIsForAModelOfFormat5() {
        assertThat(objectionIfRecorded(0)).isEmpty();
    }

    private static Optional<String> objectionIfRecorded(long sampledRows) {
        var model = new Model(
                "m",
                "id",
                Instant.EPOCH,
                ModelDefinition.of(
                        Map.of("label", "y", "max_skipped_share", 0.0),
                        new SourceQuery("SELECT 1", "weft", "main", "test"),
                        Optional.empty()),
                new Model.Inputs(
                        FILE,
                        1,
                        2,
                        1_402_000,
                        598_000,
                        ExtraInputs.NONE,
                        0,
                        Optional.empty(),
                        sampledRows,
                        Optional.empty()));
        var counts = new RowCounts(2_000_000, 600_000, 0, new TreeMap<>());
        Version result = new Version(1, Instant.EPOCH, "bits", 2, 0, Optional.empty(), 1, FILE)
                .judged(standing -> standing.counted(counts));
        return Objections.to(result, model, Optional.empty());
    }
}
