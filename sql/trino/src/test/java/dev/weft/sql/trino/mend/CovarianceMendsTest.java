package dev.weft.sql.trino.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.trino.operator.aggregation.state.CorrelationState;
import io.trino.operator.aggregation.state.StateCompiler;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import org.junit.jupiter.api.Test;

final class CovarianceMendsTest {
    /** No long holds the product of these counts. */
    @Test
    void partsOfBillionsOfRowsAreMerged() throws Throwable {
        CorrelationState all = equalRows(4_000_000_000L, 1, 5);

        CovarianceMends.mergeCorrelations(
                trinos("merge", CorrelationState.class), all, equalRows(5_000_000_000L, 2, 3));

        assertThat(CovarianceMends.correlation(trinos("getCorrelation"), all)).isCloseTo(-1, within(1e-12));
    }

    private static CorrelationState equalRows(long count, double x, double y) {
        CorrelationState state =
                StateCompiler.generateStateFactory(CorrelationState.class).createSingleState();
        state.setCount(count);
        state.setMeanX(x);
        state.setMeanY(y);
        return state;
    }

    private static MethodHandle trinos(String name, Class<?>... parameters) throws ReflectiveOperationException {
        return MethodHandles.lookup().unreflect(CorrelationState.class.getMethod(name, parameters));
    }
}
