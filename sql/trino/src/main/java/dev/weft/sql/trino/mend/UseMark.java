package dev.weft.sql.trino.mend;

import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.collect.Streams;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Logical;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Says in a plan that has yet to be optimized where a {@code WITH} query or a view is used. The mark is a projection over a
 * filter that is always true. Unlike a node of our own, those survive the copies that unroll a recursion. A copy merges the equal columns
 * of a projection, so it is the filter that lists the query's columns.
 *
 * @param name the same for all uses. That of a {@code WITH} query is unique only within the text that defines it
 */
public record UseMark(Kind kind, List<String> name) {
    public enum Kind {
        /** A view, or a table that has masks. Its name is the catalog, the schema, its own, and the number of masks. */
        VIEW,
        WITH_QUERY,
        /** The rows that one step of a recursive query adds. All steps have the same name. */
        RECURSION_STEP
    }

    /** Keeps a statement's own conditions from passing for marks. */
    private static final String SECRET = UUID.randomUUID().toString();

    Expression condition(List<Symbol> columns) {
        Stream<Expression> texts = Stream.concat(Stream.of(SECRET, kind.name()), name.stream())
                .map(text -> new IsNull(new Constant(VARCHAR, Slices.utf8Slice(text))));
        return new Logical(
                Logical.Operator.OR,
                Streams.concat(
                                Stream.of(Booleans.TRUE),
                                texts,
                                columns.stream().map(column -> new IsNull(column.toSymbolReference())))
                        .toList());
    }

    public static Optional<UseMark> at(PlanNode node) {
        if (!(node instanceof ProjectNode project
                && project.getSource() instanceof FilterNode filter
                && filter.getPredicate() instanceof Logical condition)) {
            return Optional.empty();
        }
        List<String> texts = condition.terms().stream()
                .flatMap(term -> term instanceof IsNull(Constant constant) && constant.value() instanceof Slice text
                        ? Stream.of(text.toStringUtf8())
                        : Stream.empty())
                .toList();
        return texts.isEmpty() || !texts.getFirst().equals(SECRET)
                ? Optional.empty()
                : Optional.of(new UseMark(Kind.valueOf(texts.get(1)), texts.subList(2, texts.size())));
    }

    /** The plan of the query that a mark stands on. */
    public static PlanNode below(PlanNode mark) {
        return mark.getSources().getFirst().getSources().getFirst();
    }

    /** The query's columns, in their order. One symbol may stand for several. */
    public static List<Symbol> columns(PlanNode mark) {
        return ((FilterNode) mark.getSources().getFirst())
                .getPredicate().children().stream()
                        .flatMap(term -> term instanceof IsNull(Reference column)
                                ? Stream.of(Symbol.from(column))
                                : Stream.empty())
                        .toList();
    }
}
