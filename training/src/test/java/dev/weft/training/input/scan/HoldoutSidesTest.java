package dev.weft.training.input.scan;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.FeedException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HoldoutSidesTest {
    private static final int NO_ID = -1;
    private static final int KEY = 0;
    private static final int VALUE = 1;

    @ParameterizedTest
    @ValueSource(
            strings = {"decimal(16,2)", "decimal(38,0)", "timestamp(7)", "timestamp(12)", "timestamp(4) with time zone"
            })
    void aHoldoutThatWasSplitByRoundedValuesIsRefused(String type) {
        for (int id : List.of(NO_ID, VALUE)) {
            assertThatThrownBy(() -> ask(type, id, false))
                    .isInstanceOf(FeedException.class)
                    .hasMessageContaining("rounded values of column 'value'");
            assertThatCode(() -> ask(type, id, true)).doesNotThrowAnyException();
        }
        assertThatCode(() -> ask(type, KEY, false)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"decimal(15,2)", "decimal(2,0)", "timestamp(6)", "timestamp(3) with time zone", "double"})
    void oneWhoseValuesWereNeverRoundedGoesOn(String type) {
        assertThatCode(() -> ask(type, NO_ID, false)).doesNotThrowAnyException();
    }

    private static void ask(String type, int id, boolean exactHashes) {
        List<SourceColumn> columns = List.of(
                new SourceColumn("key", "bigint", SourceColumn.Kind.NUMBER),
                new SourceColumn("value", type, SourceColumn.Kind.NUMBER));
        var cells = (Cells) Proxy.newProxyInstance(
                Cells.class.getClassLoader(),
                new Class<?>[] {Cells.class},
                (_, method, _) -> method.getName().equals("hash") ? (Object) 5L : (Object) false);
        new HoldoutSides(new Holdout(0.5, 1), exactHashes, id, columns)
                .sideOf(new RowPage(1, List.of(cells, cells)), 0);
    }
}
