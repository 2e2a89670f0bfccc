package dev.weft.planner.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.tensor.Span;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TurnsTest {
    private static final List<Turns> OWNERS = Stream.of(
                    new Span(0, 3), new Span(3, 300), new Span(300, 777), new Span(777, 1009))
            .map(part -> Turns.inProportion(part.from(), part.to(), 1009))
            .toList();

    @Test
    void eachMicroBatchHasOneOwner() {
        IntStream.range(0, 200)
                .forEach(microBatch -> assertThat(OWNERS)
                        .filteredOn(turns -> turns.include(microBatch))
                        .hasSize(1));
        assertThat(OWNERS.getLast().include(0)).isTrue();
    }

    @Test
    void anOwnerHasAboutItsShareOfAnyNumberOfMicroBatches() {
        for (Turns turns : OWNERS) {
            for (int count = 0; count < 200; count++) {
                assertThat(turns.countBefore(count))
                        .isEqualTo(
                                IntStream.range(0, count).filter(turns::include).count());
                assertThat((double) turns.countBefore(count)).isCloseTo(turns.share() * count, within(2.5));
            }
        }
    }
}
