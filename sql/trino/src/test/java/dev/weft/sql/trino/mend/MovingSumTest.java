package dev.weft.sql.trino.mend;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class MovingSumTest {
    @Test
    void aMovingSumIsAlwaysTheNearestDouble() {
        Random random = new Random(1);
        MovingSum sum = new MovingSum();
        Deque<Double> frame = new ArrayDeque<>();
        for (int row = 0; row < 50_000; row++) {
            // Few bits at many places make sums that fall exactly between two doubles.
            frame.add(Math.scalb((double) random.nextInt(-3, 4), random.nextInt(-70, 70)));
            sum.add(frame.getLast());
            if (frame.size() > 5) {
                sum.add(-frame.removeFirst());
            }
            BigDecimal exact = frame.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);

            assertThat(sum.rounded()).as("%s", frame).isEqualTo(exact.doubleValue());
        }
    }
}
