package dev.weft.training.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WordCellsTest {
    @ParameterizedTest
    @CsvSource({
        "Cold FISH; cold 2kg, cold fish 2kg",
        "冷冻 ok 한국어, 冷 冻 ok 한국어",
        "ありがとう, あり りが がと とう",
        "箱がｺﾜﾚた, 箱 がコ コワ ワレ レた",
        "USBを2こ, usb を 2 こ",
        "ส่งช้า ๑๒, ส่ง งช้ ช้า ๑๒"
    })
    void partsATextIntoItsWords(String text, String words) {
        assertThat(WordCells.idsIn(text))
                .containsExactlyInAnyOrder(Stream.of(words.split(" "))
                        .mapToLong(word -> XxHash64.hash(Slices.utf8Slice(word)))
                        .toArray());
    }
}
