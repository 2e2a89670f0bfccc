package dev.weft.sql.trino.heap;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.tpch.Distributions;
import io.trino.tpch.TextPool;
import org.junit.jupiter.api.Test;

final class ReplayedTextPoolTest {
    @Test
    void holdsTheTextThatTheLibraryWouldHave() {
        int bytes = 5_000_001;
        var expected = new TextPool(bytes, Distributions.getDefaultDistributions());
        var actual = new ReplayedTextPool(bytes);

        assertThat(actual.size()).isEqualTo(bytes);
        assertThat(actual.getText(0, bytes).equals(expected.getText(0, bytes))).isTrue();
        for (int begin = bytes - 20_000; begin <= bytes; begin++) {
            int end = Math.min(bytes, begin + begin % 211);
            assertThat(actual.getText(begin, end)).isEqualTo(expected.getText(begin, end));
        }
    }
}
