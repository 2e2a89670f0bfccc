package dev.weft.sql.trino.task.placed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.sql.tables.connector.read.PartSplit;
import dev.weft.sql.trino.task.placed.Outbox.PendingUpdate;
import io.trino.connector.CatalogHandle;
import io.trino.execution.SplitAssignment;
import io.trino.execution.buffer.PipelinedOutputBuffers;
import io.trino.metadata.Split;
import io.trino.sql.planner.plan.PlanNodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OutboxTest {
    private static final PlanNodeId SCAN = new PlanNodeId("scan");
    private static final Split SPLIT =
            new Split(CatalogHandle.fromId("weft:normal:1"), new PartSplit(WorkUnit.anywhere(""), List.of()));

    private final Outbox outbox =
            new Outbox(SCAN::equals, PipelinedOutputBuffers.createInitial(PipelinedOutputBuffers.BufferType.BROADCAST));

    @Test
    void aSourceIsClosedOnlyWithItsLastSplit() {
        for (int i = 0; i <= Outbox.UPDATE_SPLITS_MAX; i++) {
            outbox.add(SCAN, SPLIT);
        }
        outbox.close(SCAN);

        SplitAssignment first = outbox.take().splits().getFirst();
        assertThat(first.getSplits()).hasSize(Outbox.UPDATE_SPLITS_MAX);
        assertThat(first.isNoMoreSplits()).isFalse();
        SplitAssignment second = outbox.take().splits().getFirst();
        assertThat(second.getSplits()).hasSize(1).doesNotContainAnyElementsOf(first.getSplits());
        assertThat(second.isNoMoreSplits()).isTrue();
        assertThat(outbox.hasNews()).isFalse();
    }

    @Test
    void closingASourceIsNewsByItself() {
        outbox.take();
        outbox.close(SCAN);
        assertThat(outbox.hasNews()).isTrue();
        assertThat(outbox.take().splits()).singleElement().matches(SplitAssignment::isNoMoreSplits);
    }

    @Test
    void aScansSplitsCountUntilTheyAreDelivered() {
        outbox.add(SCAN, SPLIT);
        outbox.add(new PlanNodeId("exchange"), SPLIT);
        PendingUpdate pending = outbox.take();
        assertThat(outbox.undelivered().getCount()).isOne();
        outbox.delivered(pending);
        assertThat(outbox.undelivered().getWeightSum()).isZero();
    }
}
