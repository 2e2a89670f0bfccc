package dev.weft.sql.tables.connector.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.connector.merge.MergePolicy.Urge;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plays long runs of appends through the policy. A file is only its figures, and a row takes 32 bytes. */
final class MergePolicyTest {
    private static final int ROW_BYTES = 32;

    /** All buckets fare alike, so one stands for them. */
    private final List<UnfinishedFile> bucket = new ArrayList<>();

    private final List<UnfinishedFile> loose = new ArrayList<>();
    private long serial;
    private int mostWrites;

    @ParameterizedTest
    @CsvSource({
        "1, 1, 160",
        "1, 1000, 80",
        "1, 300000, 20",
        "16, 20, 130",
        "256, 1, 100",
        "256, 100, 130",
        "256, 1000, 110",
        "256, 20000, 170"
    })
    void filesStayFewAndNoRowIsWrittenMoreThanFiveTimes(int buckets, int rows, int filesMax) {
        int mostFiles = 0;
        for (int version = 1; version <= 50_000; version++) {
            (buckets > 1 ? loose : bucket)
                    .add(file(
                            rows,
                            new FileOrigin(
                                    buckets > 1 ? FileOrigin.Kind.LOOSE : FileOrigin.Kind.DEALT, version, 0, 0, 1)));
            settle(new MergePolicy(buckets, version % 7919 == 0 ? Urge.AT_REST : Urge.GROWING));
            mostFiles = Math.max(mostFiles, loose.size() + bucket.size());
        }

        assertThat(mostWrites).isBetween(2, 5);
        assertThat(mostFiles).as("the small files that a lookup opens").isLessThanOrEqualTo(filesMax);
    }

    @Test
    void aLargeFileIsNotRewrittenForItsTinyNeighboursNorAreThoseJoinedAcrossIt() {
        for (int version = 0; version < 41; version++) {
            bucket.add(file(version == 20 ? 500_000 : 10, new FileOrigin(FileOrigin.Kind.DEALT, version, 0, 0, 1)));
        }

        assertThat(new MergePolicy(1, Urge.AT_REST).steps(bucket))
                .extracting(MergeStep::inputs)
                .containsExactly(bucket.subList(0, 20), bucket.subList(21, 41));
    }

    @Test
    void aLoneFileIsLeftAloneEvenWhenAsked() {
        bucket.add(file(10, new FileOrigin(FileOrigin.Kind.DEALT, 1, 0, 0, 1)));

        assertThat(new MergePolicy(8, Urge.ASKED).steps(bucket)).isEmpty();
    }

    private void settle(MergePolicy policy) {
        for (List<UnfinishedFile> chain : List.of(loose, bucket)) {
            while (!chain.isEmpty() && !policy.steps(chain).isEmpty()) {
                MergeStep step = policy.steps(chain).getFirst();
                int at = Collections.indexOfSubList(chain, step.inputs());
                assertThat(at).as("a step takes neighbours").isNotNegative();
                chain.subList(at, at + step.inputs().size()).clear();
                mostWrites = Math.max(mostWrites, step.origin().writes());
                if (step.deals()) {
                    bucket.add(file(Math.ceilDiv(step.rows(), policy.buckets()), step.origin()));
                } else if (step.bytes() < ManifestEntry.FINISHED_BYTES) {
                    chain.add(at, file(step.rows(), step.origin()));
                }
            }
        }
    }

    private UnfinishedFile file(long rows, FileOrigin origin) {
        var ref = new FileRef(new FileId(1, serial++), 1, 500 + rows * ROW_BYTES, 0, false);
        return new UnfinishedFile(
                ref, DeletedRows.NONE, new UnfinishedFile.Chain(0, origin.kind(), 0), origin, rows, rows * ROW_BYTES);
    }
}
