package dev.weft.sql.tables.connector.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.spi.HostAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SplitPlacerTest {
    private static final HostAddress GATEWAY = HostAddress.fromParts("gateway", 1);

    @Test
    void aNarrowScanOfAWideTableUsesOneNodeOfEachCopyGroupAndAlwaysTheSame() {
        List<FileSplit> splits = splits(133, 6, 1 << 20);

        assertThat(nodes(splits)).hasSize(133).isEqualTo(nodes(splits));
    }

    @Test
    void aHeavyScanUsesEveryNode() {
        assertThat(nodes(splits(133, 48, FileSplit.WORK_MAX))).hasSize(399);
    }

    @Test
    void aModestScanOfASmallClusterUsesEveryNode() {
        assertThat(nodes(splits(1, 3, 4 << 20))).hasSize(3);
    }

    private static List<HostAddress> nodes(List<FileSplit> splits) {
        return new SplitPlacer(Optional.of(GATEWAY))
                .place(splits, true).stream()
                        .flatMap(split -> split.holders().stream())
                        .distinct()
                        .toList();
    }

    private static List<FileSplit> splits(int groups, int each, long work) {
        return IntStream.range(0, groups * each)
                .mapToObj(index -> new FileSplit(
                        null,
                        0,
                        FileSplit.WORK_MAX,
                        work,
                        Map.of(),
                        IntStream.range(0, 3)
                                .mapToObj(copy -> HostAddress.fromParts("worker", 1 + index % groups * 3 + copy))
                                .toList()))
                .toList();
    }
}
