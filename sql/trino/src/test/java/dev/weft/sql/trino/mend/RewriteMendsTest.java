package dev.weft.sql.trino.mend;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.testing.TestingSession.testSession;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.Session;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.In;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.DomainTranslator.ExtractionResult;
import io.trino.sql.planner.iterative.rule.RemoveRedundantPredicateAboveTableScan;
import io.trino.testing.PlanTester;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

final class RewriteMendsTest {
    /** Earlier rules split such a condition in all statements that we have tried, so the rule is asked by itself. */
    @Test
    void aConditionThatIsPartlyARangeStaysWholeAboveAScan() throws Exception {
        assertThat(MendedClasses.call(IsKeptWhole.class)).isEqualTo(true);
        assertThat(new IsKeptWhole().call()).isFalse();
    }

    static final class IsKeptWhole implements Callable<Boolean> {
        @Override
        public Boolean call() throws ReflectiveOperationException {
            Session session = testSession();
            try (PlanTester engine = PlanTester.create(session)) {
                var in = new In(
                        new Reference(BIGINT, "x"), List.of(new Constant(BIGINT, 1L), new Reference(BIGINT, "y")));
                Expression condition =
                        IrExpressions.not(engine.getPlannerContext().getMetadata(), in);
                var rule = new RemoveRedundantPredicateAboveTableScan(engine.getPlannerContext());
                Method split = rule.getClass()
                        .getDeclaredMethod("getFullyExtractedPredicates", Session.class, Expression.class);
                split.setAccessible(true);
                return ((ExtractionResult) split.invoke(rule, session, condition))
                        .getRemainingExpression()
                        .equals(condition);
            }
        }
    }
}
