package dev.weft.sql.trino.mend;

import com.google.common.collect.ImmutableListMultimap;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.trino.mend.UseMark.Kind;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.Session;
import io.trino.connector.system.GlobalSystemConnector;
import io.trino.metadata.QualifiedObjectName;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Table;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Trino plans a {@code WITH} query or a view anew for each use, and the plan does not say which parts are the same query. */
public final class NamedQueryMends {
    private final Analysis analysis;
    private final PlanNodeIdAllocator ids;
    private final SymbolAllocator symbols;

    private NamedQueryMends(Object planner) {
        analysis = PrivateField.read(planner, "analysis");
        ids = PrivateField.read(planner, "idAllocator");
        symbols = PrivateField.read(planner, "symbolAllocator");
    }

    /** Gives each use a {@link UseMark}, if the statement uses anything twice. */
    @Fault(
            is = "A `WITH` query or a view that is used twice is computed twice, and may give two results",
            cure = "Each use gets a `UseMark`, by which the optimizer `OneResult` makes them agree",
            test = "`UsedTwiceTest`")
    @Mend("sql/planner/RelationPlanner.visitTable")
    public static Object markUses(MethodHandle original, Object planner, Table table, Object context) throws Throwable {
        var mends = new NamedQueryMends(planner);
        Query query = mends.analysis.getNamedQuery(table);
        Map<NodeRef<Node>, ?> recursions = PrivateField.read(planner, "recursiveSubqueries");
        boolean isStep = recursions.containsKey(NodeRef.<Node>of(table));
        Object plan = query == null && !isStep && isRepeatable(planner)
                ? ColumnSymbols.inOrderOfNames(
                        mends.analysis.getOutputDescriptor(table).getAllFields(),
                        mends.symbols,
                        () -> original.invoke(planner, table, context))
                : original.invoke(planner, table, context);
        table.getQueryPeriod().ifPresent(version -> ChanceMends.showChance(planner, plan, Stream.of(version)));
        if (isStep) {
            if (mends.needsMarks(planner)) {
                mends.mark(plan, PrivateField.read(plan, "root"), stepMark(table));
            }
        } else if (query != null && mends.needsMarks(planner)) {
            PlanNode root = PrivateField.read(plan, "root");
            if (mends.analysis.isExpandableQuery(query)) {
                root = mends.markSteps(root, stepMark(mends.analysis.getRecursiveReference(query)));
            }
            mends.mark(
                    plan,
                    root,
                    mends.isView(table) ? mends.viewMark(table) : new UseMark(Kind.WITH_QUERY, place(query)));
        } else if (!mends.analysis.getColumnMasks(table).isEmpty() && mends.needsMarks(planner)) {
            // Masks are all that gives two readers other rows, so they must tell the queries above them apart.
            mends.mark(plan, PrivateField.read(plan, "root"), mends.viewMark(table));
        }
        return plan;
    }

    /**
     * A repeatable query gives the same rows anyway, unless it reads the system's tables. Its ties go by the names of its symbols, which
     * marks would change. A query that is used once needs a mark only to keep its draws from being repeated for each outer row.
     */
    private boolean needsMarks(Object planner) {
        Map<NodeRef<Table>, Query> uses = PrivateField.read(analysis, "namedQueries");
        long different = uses.entrySet().stream()
                .map(use ->
                        isView(use.getKey().getNode()) ? viewName(use.getKey().getNode()) : NodeRef.of(use.getValue()))
                .distinct()
                .count();
        return (!isRepeatable(planner)
                        || analysis.getTables().stream()
                                .anyMatch(table -> table.catalogHandle().equals(GlobalSystemConnector.CATALOG_HANDLE)))
                && (different < uses.size()
                        || uses.values().stream().anyMatch(analysis::isExpandableQuery)
                        || analysis.getResolvedFunctions().stream().anyMatch(function -> !function.deterministic()));
    }

    private static boolean isRepeatable(Object planner) {
        return PrivateField.<Session>read(planner, "session")
                .getSystemProperty(InternalQuery.REPEATABLE, Boolean.class);
    }

    private boolean isView(Table use) {
        Map<NodeRef<Table>, ?> tablesAndViews = PrivateField.read(analysis, "tables");
        return tablesAndViews.containsKey(NodeRef.of(use));
    }

    private QualifiedObjectName viewName(Table use) {
        return analysis.getOutputDescriptor(use)
                .getFieldByIndex(0)
                .getOriginTable()
                .orElseThrow();
    }

    private UseMark viewMark(Table use) {
        QualifiedObjectName view = viewName(use);
        String masks = String.valueOf(analysis.getColumnMasks(use).size());
        return new UseMark(Kind.VIEW, List.of(view.catalogName(), view.schemaName(), view.objectName(), masks));
    }

    private static UseMark stepMark(Node recursiveReference) {
        return new UseMark(Kind.RECURSION_STEP, place(recursiveReference));
    }

    /** A view's text is parsed for each use, so its parts are known by where they stand. */
    private static List<String> place(Node node) {
        return List.of(node.getLocation().toString(), String.valueOf(node.hashCode()));
    }

    /** A recursion is unrolled to a union of its steps, and each step has its own copy of those before it. */
    private PlanNode markSteps(PlanNode node, UseMark mark) {
        if (!(node instanceof UnionNode union)) {
            PlanNode first = markSteps(node.getSources().getFirst(), mark);
            return node.replaceChildren(
                    Stream.concat(Stream.of(first), node.getSources().stream().skip(1))
                            .toList());
        }
        List<PlanNode> steps = new ArrayList<>();
        ImmutableListMultimap.Builder<Symbol, Symbol> inputs = ImmutableListMultimap.builder();
        for (int step = 0; step < union.getSources().size(); step++) {
            PlanNode marked = marked(union.getSources().get(step), union.sourceOutputLayout(step), mark);
            steps.add(marked);
            for (int column = 0; column < union.getOutputSymbols().size(); column++) {
                inputs.put(
                        union.getOutputSymbols().get(column),
                        marked.getOutputSymbols().get(column));
            }
        }
        return new UnionNode(union.getId(), steps, inputs.build(), union.getOutputSymbols());
    }

    private void mark(Object plan, PlanNode root, UseMark mark) {
        PlanNode marked = marked(root, PrivateField.read(plan, "fieldMappings"), mark);
        PrivateField.of(plan.getClass(), "root").set(plan, marked);
        PrivateField.of(plan.getClass(), "fieldMappings").set(plan, marked.getOutputSymbols());
    }

    private PlanNode marked(PlanNode source, List<Symbol> columns, UseMark mark) {
        Assignments.Builder renamed = Assignments.builder();
        columns.forEach(column -> renamed.put(symbols.newSymbol(column), column.toSymbolReference()));
        return new ProjectNode(
                ids.getNextId(), new FilterNode(ids.getNextId(), source, mark.condition(columns)), renamed.build());
    }
}
