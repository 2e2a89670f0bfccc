package dev.weft.sql.models.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.models.input.RepeatedHashes.Buckets;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RepeatedHashesTest {
    /** Half the buckets of a billion different rows have one that is repeated. */
    @Test
    void rowsThatDoNotFitInMemoryAreNumberedInPartsThatHaveEachRowOnce() {
        var random = new SplittableRandom(1);
        var repeated = new RepeatedHashes();
        for (long word = 0; word < 4096; word++) {
            repeated.add(List.of(word, random.nextLong(), 250_000L));
        }
        Buckets all = repeated.all();
        List<Buckets> parts = repeated.parts(5e9);

        assertThat(parts).hasSize(10);
        assertThat(repeated.parts(Double.POSITIVE_INFINITY)).hasSize(1);
        assertThat(random.longs(10_000).filter(all::contains).count()).isBetween(4800L, 5200L);
        assertThat(random.longs(10_000))
                .allMatch(hash ->
                        parts.stream().filter(part -> part.contains(hash)).count() == (all.contains(hash) ? 1 : 0));
    }
}
