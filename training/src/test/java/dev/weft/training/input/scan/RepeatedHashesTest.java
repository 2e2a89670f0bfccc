package dev.weft.training.input.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RepeatedHashesTest {
    @Test
    void rowsThatDoNotFitInMemoryAreNumberedInPartsThatHaveEachRepeatedRowOnce() {
        long[] hashes = new SplittableRandom(1).longs(10_000).toArray();
        var counter = new RepeatedHashes.Counter();
        Arrays.stream(hashes).forEach(hash -> counter.add(hash, hash % 2 == 0 ? 2 : 1));
        RepeatedHashes repeated = counter.found();

        List<RepeatedHashes.Buckets> parts = repeated.parts(50_000);
        assertThat(parts).hasSize(10);
        assertThat(repeated.parts(Double.POSITIVE_INFINITY)).hasSize(1);
        for (long hash : hashes) {
            assertThat(repeated.all().contains(hash)).isEqualTo(hash % 2 == 0);
            assertThat(parts.stream().filter(part -> part.contains(hash)).count())
                    .isEqualTo(hash % 2 == 0 ? 1 : 0);
        }
    }
}
