package dev.weft.language.bind;

import dev.weft.language.bind.BoundExpression.Block;
import dev.weft.language.syntax.MatrixFunction;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.BlockQuery;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Term;
import dev.weft.tensor.Fold;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Binds an expression over whole tables, such as {@code relu(matmul(x[i], w[i-1]) + b[i-1])}. It is shorthand for the joins
 * and aggregations that compute it block by block. Each table counts as one block without a position, so every function of
 * blocks applies to it.
 */
final class TableExpressionBinder {
    private static final int TABLES_MAX = 64;

    private final DefinitionContext context;
    private final TextPosition start;
    private final ExpressionBinder expressions;
    private final List<FromItem> sources = new ArrayList<>();

    private TableExpressionBinder(DefinitionContext context, TextPosition start) {
        this.context = context;
        this.start = start;
        this.expressions = ExpressionBinder.ofTables(start::of, context.names(), this);
    }

    /** @param start where the text that the expression was parsed from starts */
    static FromItem.TableExpression bind(Expression expression, TextPosition start, DefinitionContext context) {
        TableExpressionBinder binder = new TableExpressionBinder(context, start);
        Term term = binder.expressions.block(expression).term();
        return new FromItem.TableExpression(BlockQuery.of(start.of(expression), binder.sources, term));
    }

    /** Binds a name as a table, or returns nothing if no table has that name. */
    Optional<BoundExpression> table(Identifier identifier) {
        if (!namesTable(identifier)) {
            return Optional.empty();
        }
        ReferenceBinder.Bound bound = reference(identifier);
        if (!bound.loops().isEmpty()) {
            throw start.of(identifier).error("a union must stand directly inside sum(...)");
        }
        return Optional.of(read(start.of(identifier), bound.source()));
    }

    /** Binds a call of a function of whole tables, or returns nothing if the function is one of blocks or of numbers. */
    Optional<BoundExpression> call(FunctionCall call) {
        String name = CallBinder.lowerCaseName(call);
        TextPosition position = start.of(call);
        if (GeneratorBinder.knows(name)) {
            return Optional.of(read(position, GeneratorBinder.bind(call, start, context.names())));
        }
        if (name.equals("sum")) {
            return Optional.of(read(position, sumOfUnion(call)));
        }
        return MatrixFunction.named(name).map(function -> call(position, function, call));
    }

    private Block call(TextPosition position, MatrixFunction function, FunctionCall call) {
        List<Expression> arguments = CallBinder.plainArguments(position, call);
        int tables =
                function == MatrixFunction.CONCAT ? Math.max(function.tables(), arguments.size()) : function.tables();
        CallBinder.requireArguments(position, function.sqlName(), arguments, tables + function.numbers());
        if (function == MatrixFunction.GRADIENT
                && !(arguments.getLast() instanceof Identifier table && namesTable(table))) {
            throw start.of(arguments.getLast())
                    .error("the second argument of GRADIENT must name one table, such as w[i-1]");
        }
        List<Term> operands = arguments.stream()
                .limit(tables)
                .map(argument -> expressions.block(argument).term())
                .toList();
        List<IndexExpression> numbers = arguments.stream()
                .skip(tables)
                .map(argument -> expressions.steadyInteger(
                        argument, function == MatrixFunction.ORTHOGONALIZE ? "a tile's side" : "a number of columns"))
                .toList();
        return whole(new Term.Call(position, function, operands, numbers));
    }

    private FromItem sumOfUnion(FunctionCall call) {
        TextPosition position = start.of(call);
        List<Expression> arguments = CallBinder.plainArguments(position, call);
        if (arguments.size() == 1 && arguments.getFirst() instanceof Identifier table && namesTable(table)) {
            ReferenceBinder.Bound union = reference(table);
            if (!union.loops().isEmpty()) {
                return new FromItem.Subquery(BlockQuery.folding(position, Fold.SUM, union.source(), union.loops()));
            }
        }
        throw position.error("sum adds the tables of a union, such as h[i][1...3]; total adds the elements of a table");
    }

    private boolean namesTable(Identifier identifier) {
        String name = VisibleNames.of(identifier);
        return context.hasReferenceAt(start.of(identifier))
                || (context.arities().containsKey(name)
                        && !context.names().numbers().containsKey(name));
    }

    private ReferenceBinder.Bound reference(Identifier identifier) {
        return ReferenceBinder.bind(
                context.reference(start.of(identifier), VisibleNames.of(identifier)),
                context.names(),
                context.arities(),
                context::newVariable);
    }

    private Block read(TextPosition position, FromItem source) {
        if (sources.size() == TABLES_MAX) {
            throw position.error("an expression may read at most " + TABLES_MAX + " tables");
        }
        sources.add(source);
        return whole(new Term.Column(sources.size() - 1));
    }

    private static Block whole(Term term) {
        return new Block(term, Set.of(), Set.of());
    }
}
