package dev.weft.training.encoding.fit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.knownbugs.KnownBug;
import dev.weft.tensor.SplitMix;
import dev.weft.training.encoding.Cells;
import java.lang.reflect.Proxy;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

final class PhrasesTest {
    /** Only the number of a text's words matters, since its hash is given apart. */
    private static final Cells EIGHT_WORDS = (Cells) Proxy.newProxyInstance(
            Cells.class.getClassLoader(),
            new Class<?>[] {Cells.class},
            (_, _, _) -> "the box was wet and torn on arrival");

    private static boolean areFreeText(IntUnaryOperator textOfRow) {
        var phrases = new Phrases();
        var keys = new DistinctCount();
        for (int row = 0; row < 30_000; row++) {
            long hash = SplitMix.mix(textOfRow.applyAsInt(row));
            phrases.add(hash, EIGHT_WORDS, row);
            keys.add(hash);
        }
        return phrases.areFreeText(keys);
    }

    @Test
    void remarksBesideOneStockPhraseAreFreeText() {
        assertThat(areFreeText(row -> row % 20 == 0 ? -1 - row : 1)).isTrue();
    }

    @Test
    @KnownBug(value = "stock-phrases-turn-remarks-into-keys", failsWith = "read by their words")
    void remarksBesideManyStockPhrasesAreFreeText() {
        assertThat(areFreeText(row -> row % 20 == 0 ? -1 - row : row % 400))
                .as("whether the remarks are read by their words")
                .isTrue();
    }
}
