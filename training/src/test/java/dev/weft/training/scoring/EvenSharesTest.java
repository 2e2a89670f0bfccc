package dev.weft.training.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EvenSharesTest {
    /** A file's name lists its holders. Two nodes are a pair, and three are a ring. */
    @Test
    void everyNodeGetsOneFileInWhateverOrderTheyCome() {
        for (List<String> files : Collections2.permutations(List.of("a b", "b a", "c d", "d e", "e c"))) {
            assertThat(choose(files).values()).as("%s", files).containsExactlyInAnyOrder("a", "b", "c", "d", "e");
        }
    }

    @Test
    void aFileWithNoHolderGetsNoNode() {
        assertThat(EvenShares.choose(List.of("lost"), _ -> 1, _ -> List.of())).isEmpty();
    }

    private static Map<String, String> choose(List<String> files) {
        return EvenShares.choose(files, _ -> 1, file -> List.of(file.split(" ")));
    }
}
