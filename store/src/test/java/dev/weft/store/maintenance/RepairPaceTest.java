package dev.weft.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.maintenance.RepairPace.Gap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RepairPaceTest {
    private static final long ALLOWANCE = RepairPace.Share.USUAL.bytesPerSecond();

    @Test
    void newcomersShareTheAllowanceOfTheirSources() {
        List<Gap> gaps = IntStream.range(0, 8)
                .mapToObj(group -> new Gap(group, List.of("a", "b"), List.of("new" + group % 4)))
                .toList();
        assertThat(new RepairPace(Map.of(), gaps).of("new0").bytesPerSecond()).isEqualTo(ALLOWANCE / 2);
        assertThat(new RepairPace(Map.of(), gaps.subList(0, 1)).of("new0").bytesPerSecond())
                .isEqualTo(ALLOWANCE);
    }

    @Test
    void aGroupWithoutTwoFullHoldersIsDownToItsLastCopies() {
        List<String> holders = List.of("a", "b", "c");
        List<Gap> gaps = IntStream.rangeClosed(0, 3)
                .mapToObj(sources -> new Gap(sources, holders.subList(0, sources), List.of("new")))
                .toList();
        RepairPace.Share share = new RepairPace(Map.of(), gaps).of("new");
        assertThat(IntStream.rangeClosed(0, 4).filter(share::isDownToLastCopies))
                .containsExactly(0, 1);
    }
}
