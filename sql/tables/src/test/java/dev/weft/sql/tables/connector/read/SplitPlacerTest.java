package dev.weft.sql.tables.connector.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import io.trino.spi.HostAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SplitPlacerTest {
    private static final HostAddress GATEWAY = HostAddress.fromParts("gateway", 1);

    @Test
    void aNarrowScanOfAWideTableUsesOneNodeOfEachCopyGroupAndAlwaysTheSame() {
        List<FileSplit> splits = splits(133, 6, 2 << 20);

        assertThat(nodes(splits)).hasSize(133).isEqualTo(nodes(splits));
    }

    @Test
    void aLightScanOfAThousandNodesIsFetchedByAFewAndAlwaysTheSame() {
        List<FileSplit> splits = splits(333, 3, 200_000);

        assertThat(nodes(splits)).hasSize(28).containsAll(nodes(splits(333, 3, 100_000)));
    }

    @Test
    void theSplitsOfAHugeScanGrowToWholeFilesButNotBeforeEachCoreHasHadMany() {
        SplitSizes sizes = new SplitSizes(400);
        LongSupplier nextFile = () -> sizes.piecesOf(128 << 20);

        assertThat(LongStream.generate(nextFile).limit(800).sum()).isEqualTo(400 * 16);
        assertThat(LongStream.generate(nextFile).limit(300_000).sum()).isBetween(300_000L, 315_000L);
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
        SplitPlacer placer = new SplitPlacer(Optional.of(GATEWAY), true);
        placer.survey(splits, true);
        return placer.place(splits).stream()
                .flatMap(split -> split.holders().stream())
                .distinct()
                .toList();
    }

    private static List<FileSplit> splits(int groups, int each, long work) {
        return IntStream.range(0, groups * each)
                .mapToObj(index -> new FileSplit(
                        null,
                        DeletedRows.NONE,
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
