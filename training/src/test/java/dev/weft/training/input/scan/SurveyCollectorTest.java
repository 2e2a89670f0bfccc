package dev.weft.training.input.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Json;
import dev.weft.executor.NodeMemory;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.encoding.fit.EncodingFitter;
import dev.weft.training.encoding.fit.SplitProfile;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A profile of these vectors counts as about 5 MB. */
final class SurveyCollectorTest {
    private static final int LENGTH = 10_000;
    private static final List<SourceColumn> COLUMNS =
            List.of(new SourceColumn("x", "array(double)", SourceColumn.Kind.VECTOR));
    private static final EncodingOptions OPTIONS = new EncodingOptions(
            Optional.empty(),
            Optional.empty(),
            false,
            true,
            true,
            false,
            Map.of(),
            InputOptions.NONE,
            true,
            Optional.empty(),
            0.01);
    private static final ColumnRoles ROLES = ColumnRoles.assign(COLUMNS, OPTIONS);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final SurveyMemory ofShares = new SurveyMemory(new NodeMemory(8 << 20), Duration.ZERO);
    private final SurveyMemory ofLanes = new SurveyMemory(new NodeMemory(8 << 20), Duration.ZERO);

    @Test
    void lanesThatAreAllOpenAtOnceShareOneProfileAndGiveTheSameWhole() {
        SplitProfile expected = SplitProfile.empty(ROLES);
        SplitProfile gathered = SplitProfile.empty(ROLES);
        try (SurveyCollector collector = collector()) {
            List<ScanLane> lanes = IntStream.range(0, 16)
                    .mapToObj(_ -> collector.open(COLUMNS))
                    .toList();
            IntStream.range(0, lanes.size()).forEach(lane -> expected.add(page(lane, LENGTH), Optional.empty()));
            long before = THREADS.getCurrentThreadAllocatedBytes();
            IntStream.range(0, lanes.size()).forEach(lane -> lanes.get(lane).add(page(lane, LENGTH)));
            assertThat(THREADS.getCurrentThreadAllocatedBytes() - before)
                    .as("the heap that two profiles take, where sixteen take 80 MB")
                    .isLessThan(24 << 20);
            lanes.forEach(ScanLane::finish);

            int pieces =
                    Json.read(collector.report(), SurveyCollector.Report.class).pieces();
            assertThat(pieces).isGreaterThan(2);
            IntStream.range(0, pieces)
                    .forEach(piece -> gathered.add(Json.read(collector.piece(piece), SplitProfile.Piece.class)));
            assertThatThrownBy(() -> collector.piece(1)).hasMessageContaining("twice");
        }
        assertThat(encodingOf(gathered)).isEqualTo(encodingOf(expected));
    }

    private static Encoding encodingOf(SplitProfile profile) {
        return new EncodingFitter(profile, OPTIONS, (_, _) -> Map.of()).encoding(0);
    }

    @Test
    void aSurveyFailsAloneWhileAnotherHoldsTheMemoryWhichComesBackAlsoFromUnfinishedLanes() {
        for (int round = 0; round < 2; round++) {
            try (SurveyCollector first = collector();
                    SurveyCollector second = collector();
                    SurveyCollector narrow = collector()) {
                first.open(COLUMNS).add(page(1, LENGTH));
                first.open(COLUMNS).add(page(2, LENGTH));

                assertThatThrownBy(() -> second.open(COLUMNS).add(page(3, LENGTH)))
                        .hasMessageContaining("other statements hold its memory");
                ScanLane lane = narrow.open(COLUMNS);
                lane.add(page(4, 10));
                lane.finish();
                assertThat(Json.read(narrow.report(), SurveyCollector.Report.class)
                                .profile())
                        .isPresent();
            }
        }
    }

    @Test
    void aSourceThatCanNeverFitIsToldSo() {
        try (SurveyCollector collector = collector()) {
            assertThatThrownBy(() -> collector.open(COLUMNS).add(page(1, 2 * LENGTH)))
                    .hasMessageContaining("needs 10 MB on a node, whose memory limit for that is 8 MB");
        }
    }

    @Test
    void aSurveyThatItsGatewayHasForgottenIsDroppedWhenAnotherBegins(@TempDir Path scratch) {
        try (ClusterNode node = new MemoryCluster().addNode()) {
            var scanner = new SourceScanner(node, null, null, scratch);
            var survey = new SourceScan.Survey(ROLES, Optional.empty(), false, Optional.empty());
            ScanLane forgotten =
                    scanner.open(new SourceScan("before a restart", node.self().id(), survey), COLUMNS);
            ScanResult.of(node, survey, first -> {
                        ScanLane awaited = scanner.open(first, COLUMNS);
                        scanner.open(new SourceScan("a third", node.self().id(), survey), COLUMNS);
                        assertThatThrownBy(() -> forgotten.add(page(1, 10)))
                                .hasMessageContaining("lost what it had read");
                        awaited.add(page(2, 10));
                        return Map.of();
                    })
                    .close();
        }
    }

    private SurveyCollector collector() {
        return new SurveyCollector(
                new SourceScan.Survey(ROLES, Optional.empty(), false, Optional.empty()), ofShares, ofLanes);
    }

    private static RowPage page(int seed, int length) {
        return new RowPage(1, List.of(new Waves(seed, length)));
    }

    private record Waves(int seed, int elements) implements Cells {
        @Override
        public boolean isNull(int row) {
            return false;
        }

        @Override
        public int length(int row) {
            return elements;
        }

        @Override
        public void vector(int row, double[] into) {
            Arrays.setAll(into, element -> Math.sin(seed + element));
        }

        @Override
        public double number(int row) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String text(int row) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void terms(int row, ObjDoubleConsumer<String> consumer) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long hash(int row) {
            throw new UnsupportedOperationException();
        }
    }
}
