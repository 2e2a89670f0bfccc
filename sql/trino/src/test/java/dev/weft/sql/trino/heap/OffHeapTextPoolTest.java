package dev.weft.sql.trino.heap;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.tpch.Distributions;
import io.trino.tpch.TextPool;
import org.junit.jupiter.api.Test;

final class OffHeapTextPoolTest {
    @Test
    void holdsTheTextThatTheLibraryWouldHave() {
        int bytes = 5_000_001;
        var expected = new TextPool(bytes, Distributions.getDefaultDistributions());
        var actual = new OffHeapTextPool(bytes);

        assertThat(actual.size()).isEqualTo(bytes);
        assertThat(actual.getText(0, bytes).equals(expected.getText(0, bytes))).isTrue();
        assertThat(actual.getText(70_000, 70_050)).isEqualTo(expected.getText(70_000, 70_050));
    }
}
