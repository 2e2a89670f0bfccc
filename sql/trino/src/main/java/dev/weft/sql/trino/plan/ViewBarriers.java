package dev.weft.sql.trino.plan;

import static dev.weft.sql.trino.plan.PlanRewrite.bottomUp;
import static io.trino.sql.planner.optimizations.PlanNodeSearcher.searchFrom;

import com.google.inject.Inject;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.trino.admission.QueryOrigin;
import dev.weft.sql.trino.guard.RestrictedQueries;
import io.airlift.slice.Slices;
import io.trino.Session;
import io.trino.metadata.Metadata;
import io.trino.metadata.QualifiedObjectName;
import io.trino.metadata.TableHandle;
import io.trino.security.AccessControl;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.security.AccessDeniedException;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.optimizations.PlanOptimizer.Context;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.ExplainAnalyzeNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import io.trino.sql.planner.plan.TableScanNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Plans a statement that reads another user's view so that the reader's expressions see only the view's rows. A {@link
 * BarrierNode} stands on each such view while Trino's optimizers run. Only two things cross it: the news that a column is
 * not needed, and {@link Leakproof} conditions, without which a lookup through a view would read the whole table.
 */
public final class ViewBarriers {
    private final Metadata metadata;
    private final AccessControl accessControl;
    private final RestrictedQueries restricted;

    @Inject
    ViewBarriers(Metadata metadata, AccessControl accessControl, RestrictedQueries restricted) {
        this.metadata = metadata;
        this.accessControl = accessControl;
        this.restricted = restricted;
    }

    /** One optimizer that runs the given ones in order, with the barriers in place. */
    public PlanOptimizer around(List<PlanOptimizer> optimizers) {
        return (initial, context) -> {
            PlanNode plan = bottomUp(initial, node -> raiseBarrier(node, context.session()));
            List<PlanNode> barriers =
                    searchFrom(plan).whereIsInstanceOfAny(BarrierNode.class).findAll();
            if (barriers.isEmpty()) {
                for (PlanOptimizer optimizer : optimizers) {
                    plan = optimizer.optimize(plan, context);
                }
                return plan;
            }
            // The system estimates a model's source without running it, and shows the figures to nobody.
            if (!QueryOrigin.isSystem(context.session())
                    || restricted.isDispatched(context.session().getQueryId())) {
                restricted.add(
                        context.session().getQueryId(),
                        searchFrom(plan)
                                .whereIsInstanceOfAny(ExplainAnalyzeNode.class)
                                .matches(),
                        barriers.stream().anyMatch(ViewBarriers::canFail));
            }
            for (PlanOptimizer optimizer : optimizers) {
                plan = bottomUp(optimizer.optimize(plan, context), BarrierNode::restore);
                plan = bottomUp(plan, node -> cross(node, context));
            }
            return bottomUp(plan, node -> node instanceof BarrierNode barrier ? barrier.source() : node);
        };
    }

    /**
     * Puts a barrier on top of a marked view. {@link TableGuard} marks the views with a row filter that is always true,
     * and that Trino soon removes.
     */
    private PlanNode raiseBarrier(PlanNode node, Session session) {
        return node instanceof FilterNode filter
                        && isMark(filter, TableGuard.FOREIGN_VIEW)
                        && !mayReadAllOf(filter.getSource(), session)
                ? filter.replaceChildren(
                        List.of(new BarrierNode(new PlanNodeId("barrier" + filter.getId()), filter.getSource())))
                : node;
    }

    private static boolean isMark(FilterNode filter, String mark) {
        return IrUtils.preOrder(filter.getPredicate())
                .anyMatch(part -> part instanceof Constant constant
                        && Slices.utf8Slice(mark).equals(constant.value()));
    }

    /**
     * Whether the user may read every table and view below a node. A view hides nothing from someone who may read all its
     * tables. The system's own queries read frozen tables, for which no rights are asked, so the answer would mean
     * nothing there.
     */
    private boolean mayReadAllOf(PlanNode view, Session session) {
        return !QueryOrigin.isSystem(session)
                && !searchFrom(view)
                        .where(node -> node instanceof TableFunctionNode
                                || (node instanceof FilterNode filter && isMark(filter, TableGuard.CLOSED_VIEW))
                                || (node instanceof TableScanNode scan && !mayRead(scan.getTable(), session)))
                        .matches();
    }

    private boolean mayRead(TableHandle table, Session session) {
        if (table.connectorHandle() instanceof ScanHandle scan
                && scan.provider().isPresent()) {
            // A model's tables can mask columns from a user who may read them.
            return false;
        }
        CatalogSchemaTableName name = metadata.getTableName(session, table);
        try {
            accessControl.checkCanSelectFromColumns(
                    session.toSecurityContext(),
                    new QualifiedObjectName(
                            name.getCatalogName(),
                            name.getSchemaTableName().getSchemaName(),
                            name.getSchemaTableName().getTableName()),
                    Optional.empty(),
                    Set.of());
            return true;
        } catch (AccessDeniedException _) {
            return false;
        }
    }

    /** Whether the view could fail on a hidden row, and quote that row in its error. */
    private static boolean canFail(PlanNode view) {
        return searchFrom(view)
                        .where(node -> !Leakproof.isSafeBesidesExpressions(node))
                        .matches()
                || !ExpressionExtractor.extractExpressions(view).stream().allMatch(Leakproof::test);
    }

    private static PlanNode cross(PlanNode node, Context context) {
        return switch (node) {
            case FilterNode filter
            when filter.getSource() instanceof BarrierNode barrier -> passConditions(filter, barrier, context);
            case ProjectNode project
            when project.getSource() instanceof BarrierNode barrier ->
                project.replaceChildren(
                        List.of(narrow(barrier, project.getAssignments().expressions(), context)));
            case ProjectNode project
            when project.getSource() instanceof FilterNode filter
                    && filter.getSource() instanceof BarrierNode barrier -> {
                List<Expression> uses = new ArrayList<>(project.getAssignments().expressions());
                uses.add(filter.getPredicate());
                yield project.replaceChildren(List.of(filter.replaceChildren(List.of(narrow(barrier, uses, context)))));
            }
            default -> node;
        };
    }

    /**
     * Moves leakproof conditions below a barrier. One on a computed column stays above, since it would pull the
     * column's expression down with it.
     */
    private static PlanNode passConditions(FilterNode filter, BarrierNode barrier, Context context) {
        Set<Symbol> fallible = Leakproof.fallibleSymbols(barrier.source());
        Set<Symbol> columns = Set.copyOf(barrier.getOutputSymbols());
        Map<Boolean, List<Expression>> passes = IrUtils.extractConjuncts(filter.getPredicate()).stream()
                .collect(Collectors.partitioningBy(condition -> Leakproof.test(condition)
                        && SymbolsExtractor.extractUnique(condition).stream()
                                .allMatch(symbol -> columns.contains(symbol) && !fallible.contains(symbol))));
        if (passes.get(true).isEmpty()) {
            return filter;
        }
        PlanNode filtered = barrier.replaceChildren(List.of(new FilterNode(
                context.idAllocator().getNextId(), barrier.source(), IrUtils.combineConjuncts(passes.get(true)))));
        return passes.get(false).isEmpty()
                ? filtered
                : new FilterNode(filter.getId(), filtered, IrUtils.combineConjuncts(passes.get(false)));
    }

    private static PlanNode narrow(BarrierNode barrier, Collection<Expression> uses, Context context) {
        Set<Symbol> used = SymbolsExtractor.extractUnique(uses);
        List<Symbol> kept =
                barrier.getOutputSymbols().stream().filter(used::contains).toList();
        return kept.size() == barrier.getOutputSymbols().size()
                ? barrier
                : barrier.replaceChildren(List.of(new ProjectNode(
                        context.idAllocator().getNextId(), barrier.source(), Assignments.identity(kept))));
    }
}
