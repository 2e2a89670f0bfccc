package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.Session;
import io.trino.metadata.GlobalFunctionCatalog;
import io.trino.metadata.Metadata;
import io.trino.sql.PlannerContext;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Logical;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.TableFunctionArgument;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.util.AstUtils;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Makes all that depends on chance show among a plan's expressions, where our optimizers look for it. */
public final class ChanceMends {
    private ChanceMends() {}

    @Fault(
            is = "The condition of a lateral join is missing from a plan's expressions",
            cure = "It is listed",
            test = "`UsedTwiceTest`")
    @Mend("sql/planner/ExpressionExtractor$Visitor.visitPlan")
    public static Object listLateralCondition(MethodHandle original, Object visitor, PlanNode node, Void context)
            throws Throwable {
        if (node instanceof CorrelatedJoinNode join) {
            PrivateField.<Consumer<Object>>read(visitor, "consumer").accept(join.getFilter());
        }
        return original.invoke(visitor, node, null);
    }

    @Fault(
            is =
                    "A table function's arguments and a table's version are evaluated for each use of a view, and their chance leaves no trace in the plan",
            cure = "A condition that is always true calls `random()` above them",
            test = "`UsedTwiceTest`")
    @Mend("sql/planner/RelationPlanner.visitTableFunctionInvocation")
    public static Object showChanceOfArguments(
            MethodHandle original, Object planner, TableFunctionInvocation call, Void context) throws Throwable {
        Object plan = original.invoke(planner, call, null);
        showChance(
                planner,
                plan,
                call.getArguments().stream()
                        .map(TableFunctionArgument::getValue)
                        .filter(Expression.class::isInstance));
        return plan;
    }

    /** @param evaluated the parts of the relation that the analyzer has replaced by their values */
    static void showChance(Object planner, Object plan, Stream<? extends Node> evaluated) {
        Session session = PrivateField.read(planner, "session");
        Metadata metadata =
                PrivateField.<PlannerContext>read(planner, "plannerContext").getMetadata();
        boolean byChance = evaluated
                .flatMap(AstUtils::preOrder)
                .flatMap(node -> node instanceof FunctionCall call
                        ? Stream.of(call.getName().getSuffix())
                        : Stream.empty())
                .flatMap(name ->
                        metadata.getFunctions(session, GlobalFunctionCatalog.builtinFunctionName(name)).stream())
                .anyMatch(function -> !function.functionMetadata().isDeterministic());
        if (byChance) {
            var random = new Call(metadata.resolveBuiltinFunction("random", List.of()), List.of());
            var alwaysTrue = new Logical(Logical.Operator.OR, List.of(Booleans.TRUE, new IsNull(random)));
            PlanNodeIdAllocator ids = PrivateField.read(planner, "idAllocator");
            PrivateField<PlanNode> root = PrivateField.of(plan.getClass(), "root");
            root.set(plan, new FilterNode(ids.getNextId(), root.get(plan), alwaysTrue));
        }
    }
}
