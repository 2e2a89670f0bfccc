package dev.weft.sql.trino.mend;

import static io.trino.metadata.GlobalFunctionCatalog.builtinFunctionName;
import static io.trino.metadata.OperatorNameUtil.mangleOperatorName;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DecimalType.createDecimalType;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.TimestampType.TIMESTAMP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.connector.system.GlobalSystemConnector;
import io.trino.metadata.ResolvedFunction;
import io.trino.metadata.TableHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.BoundSignature;
import io.trino.spi.function.FunctionId;
import io.trino.spi.function.FunctionKind;
import io.trino.spi.function.FunctionNullability;
import io.trino.spi.function.OperatorType;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.Type;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.In;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.sql.planner.plan.TableScanNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PlainPlansTest {
    private static final PlanNodeId ID = new PlanNodeId("1");
    private static final Expression K = new Reference(BIGINT, "k");
    private static final Expression X = new Reference(DOUBLE, "x");
    private static final Expression ONE = new Constant(BIGINT, 1L);
    private static final String EQUAL = mangleOperatorName(OperatorType.EQUAL);
    private static final String LESS = mangleOperatorName(OperatorType.LESS_THAN);

    private static final PlanNode TABLE = new TableScanNode(
            ID,
            new TableHandle(
                    GlobalSystemConnector.CATALOG_HANDLE,
                    new ConnectorTableHandle() {},
                    new ConnectorTransactionHandle() {}),
            List.of(),
            Map.of(),
            TupleDomain.all(),
            Optional.empty(),
            false,
            Optional.empty());

    @Test
    void rowsThatArePickedByComparingNumbersArePlain() {
        assertThat(List.of(
                        call(EQUAL, BOOLEAN, K, ONE),
                        call(EQUAL, BOOLEAN, new Cast(new Constant(INTEGER, 1L), BIGINT), K),
                        call(LESS, BOOLEAN, call("sqrt", DOUBLE, X), new Cast(K, DOUBLE)),
                        new IsNull(new Reference(TIMESTAMP_MILLIS, "t"))))
                .allMatch(condition -> PlainPlans.isPlain(new FilterNode(ID, TABLE, condition)));
    }

    @Test
    void whatAMendedFaultCouldHaveTouchedIsNot() {
        assertThat(List.of(
                        new In(K, List.of(ONE, new Constant(BIGINT, null))),
                        call(LESS, BOOLEAN, call("ln", DOUBLE, X), X),
                        call(EQUAL, BOOLEAN, K, new Reference(BIGINT, "j")),
                        call(EQUAL, BOOLEAN, X, new Constant(DOUBLE, 0.0)),
                        call(
                                LESS,
                                BOOLEAN,
                                new Cast(new Reference(TIMESTAMP_MILLIS, "t"), DATE),
                                new Constant(DATE, 0L))))
                .noneMatch(condition -> PlainPlans.isPlain(new FilterNode(ID, TABLE, condition)));
        assertThat(PlainPlans.isPlain(new FilterNode(ID, new LimitNode(ID, TABLE, 1, false), new IsNull(K))))
                .isFalse();
    }

    /** The optimizer makes a list of equalities that are joined by OR, and a list with a NULL was true for NULL. */
    @Test
    void norIsAnEqualityWithWhatMayBeNull() {
        Expression unknown = new Constant(BIGINT, null);
        assertThat(List.of(unknown, new Cast(new Constant(INTEGER, null), BIGINT), call("abs", BIGINT, unknown)))
                .noneMatch(value -> PlainPlans.isPlain(new FilterNode(ID, TABLE, call(EQUAL, BOOLEAN, K, value))));
    }

    @Test
    void norIsADecimalThatMayHaveBecomeAnotherReal() {
        var type = createDecimalType(17, 9);
        assertThat(List.of(16777217_000000001L, 16777216_500000000L))
                .map(value -> new IsNull(new Cast(new Constant(type, value), REAL)))
                .map(test -> PlainPlans.isPlain(new FilterNode(ID, TABLE, test)))
                .containsExactly(false, true);
    }

    private static Expression call(String name, Type result, Expression... arguments) {
        var function = new ResolvedFunction(
                new BoundSignature(
                        builtinFunctionName(name),
                        result,
                        Stream.of(arguments).map(Expression::type).toList()),
                GlobalSystemConnector.CATALOG_HANDLE,
                new FunctionId("any"),
                FunctionKind.SCALAR,
                true,
                false,
                new FunctionNullability(false, Collections.nCopies(arguments.length, false)),
                Map.of(),
                Set.of());
        return new Call(function, List.of(arguments));
    }
}
