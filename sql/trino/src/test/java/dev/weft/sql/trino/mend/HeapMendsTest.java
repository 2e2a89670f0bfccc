package dev.weft.sql.trino.mend;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.sql.trino.heap.HeapGuard;
import io.airlift.units.DataSize;
import io.trino.execution.buffer.CompressionCodec;
import io.trino.execution.buffer.OutputBuffer;
import io.trino.execution.buffer.PagesSerdes;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.metadata.InternalBlockEncodingSerde;
import io.trino.operator.BucketPartitionFunction;
import io.trino.operator.OperatorContext;
import io.trino.operator.output.PagePartitioner;
import io.trino.operator.output.PositionsAppenderFactory;
import io.trino.spi.TrinoException;
import io.trino.spi.metrics.Metrics;
import io.trino.type.BlockTypeOperators;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

final class HeapMendsTest {
    @Test
    void aTaskThatIsStoppedWhileItSendsItsLastPagesGivesTheirMemoryBack() {
        AggregatedMemoryContext ofTheTask = AggregatedMemoryContext.newSimpleAggregatedMemoryContext();
        var buffers = new PagePartitioner(
                new BucketPartitionFunction((_, _) -> 0, new int[] {0}),
                List.of(0),
                List.of(Optional.empty()),
                false,
                OptionalInt.empty(),
                Reflection.newProxy(OutputBuffer.class, (_, _, _) -> null),
                PagesSerdes.createSpillingPagesSerdeFactory(
                        InternalBlockEncodingSerde.TESTING_BLOCK_ENCODING_SERDE, CompressionCodec.NONE),
                List.of(BIGINT),
                DataSize.of(1, DataSize.Unit.MEGABYTE),
                new PositionsAppenderFactory(new BlockTypeOperators()),
                Optional.empty(),
                ofTheTask,
                false);
        assertThat(ofTheTask.getBytes()).isPositive();
        TrinoException verdict = HeapGuard.crowdedOut();
        MethodHandle stopped = MethodHandles.dropArguments(
                MethodHandles.throwException(Metrics.class, TrinoException.class)
                        .bindTo(verdict),
                0,
                PagePartitioner.class,
                OperatorContext.class);

        assertThatThrownBy(() -> HeapMends.sendLastPages(stopped, buffers, null))
                .isSameAs(verdict);
        assertThat(ofTheTask.getBytes()).isZero();
    }
}
