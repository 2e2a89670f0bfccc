package dev.weft.language.bind;

import dev.weft.language.Cancellation;
import dev.weft.language.ProgramException;
import dev.weft.language.bind.BoundExpression.Block;
import dev.weft.language.bind.BoundExpression.Key;
import dev.weft.language.bind.BoundExpression.Numeric;
import dev.weft.language.bind.BoundExpression.Type;
import dev.weft.language.syntax.MatrixFunction;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Term;
import dev.weft.tensor.Formula.UnaryFunction;
import io.trino.sql.tree.ArithmeticBinaryExpression;
import io.trino.sql.tree.ArithmeticUnaryExpression;
import io.trino.sql.tree.Array;
import io.trino.sql.tree.Cast;
import io.trino.sql.tree.ComparisonPredicate;
import io.trino.sql.tree.DecimalLiteral;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.DoubleLiteral;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.IfExpression;
import io.trino.sql.tree.LogicalExpression;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NotExpression;
import io.trino.sql.tree.Predicated;
import io.trino.sql.tree.SearchedCaseExpression;
import io.trino.sql.tree.SubscriptExpression;
import io.trino.sql.tree.WhenClause;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Finds what expressions mean, in one scope. */
final class ExpressionBinder {
    /**
     * The deepest nesting of an expression. Terms, numbers and formulas are all walked by recursion, so it must be
     * bounded here.
     */
    private static final int DEPTH_MAX = 128;

    private final Function<Node, TextPosition> positions;
    private final VisibleNames names;
    private final ColumnScope scope;
    private final BlockFunctions blockFunctions;
    private final CallBinder calls;
    /** The binder for references to tables. It is present only in an expression over whole tables. */
    private Optional<TableExpressionBinder> tables = Optional.empty();

    private int depth;

    ExpressionBinder(
            Function<Node, TextPosition> positions,
            VisibleNames names,
            ColumnScope scope,
            JoinKeys keys,
            Optional<Grouping> grouping) {
        this.positions = positions;
        this.names = names;
        this.scope = scope;
        this.blockFunctions = new BlockFunctions(keys);
        this.calls = new CallBinder(this, positions, keys, grouping);
    }

    /** Makes a binder for expressions that see no table. */
    static ExpressionBinder ofNumbers(Function<Node, TextPosition> positions, VisibleNames names) {
        return new ExpressionBinder(positions, names, ColumnScope.EMPTY, new JoinKeys(), Optional.empty());
    }

    static ExpressionBinder ofTables(
            Function<Node, TextPosition> positions, VisibleNames names, TableExpressionBinder tables) {
        ExpressionBinder binder = ofNumbers(positions, names);
        binder.tables = Optional.of(tables);
        return binder;
    }

    BoundExpression bind(Expression expression) {
        Cancellation.pass();
        int outer = depth;
        deepen(expression, 1);
        BoundExpression boundExpression = switch (expression) {
            case LongLiteral literal -> VisibleNames.constant(literal.getParsedValue(), Type.INTEGER);
            case DoubleLiteral literal -> VisibleNames.constant(literal.getValue(), Type.REAL);
            case DecimalLiteral literal -> decimal(literal);
            case Identifier identifier ->
                tables.flatMap(whole -> whole.table(identifier)).orElseGet(() -> name(identifier));
            case DereferenceExpression qualified -> qualified(qualified);
            case ArithmeticUnaryExpression signed -> signed(signed);
            case ArithmeticBinaryExpression binary ->
                calls.call(binary, binary.getOperator().getValue(), List.of(binary.getLeft(), binary.getRight()));
            case FunctionCall call -> tables.flatMap(whole -> whole.call(call)).orElseGet(() -> calls.call(call));
            case SubscriptExpression subscript -> element(subscript);
            case IfExpression choice ->
                choice(choice.getCondition(), choice.getTrueValue(), orElse(choice, choice.getFalseValue()));
            case SearchedCaseExpression cases -> cases(cases);
            case Predicated comparison -> comparison(comparison);
            case LogicalExpression logical -> logical(logical);
            case NotExpression not -> new Numeric(NumberFunctions.not(condition(not.getValue())), Type.BOOLEAN);
            case Cast cast
            when cast.getType().toString().equalsIgnoreCase("double") ->
                new Numeric(number(cast.getExpression()).value(), Type.REAL);
            default -> throw unsupported(positions.apply(expression), expression);
        };
        depth = outer;
        return boundExpression;
    }

    Block block(Expression expression) {
        return asBlock(expression, bind(expression));
    }

    Block asBlock(Node node, BoundExpression boundExpression) {
        return switch (boundExpression) {
            case Block block -> block;
            case Numeric(var value, var type)
            when type != Type.BOOLEAN -> new Block(new Term.Numeric(value), Set.of(), Set.of());
            case Numeric _ -> throw error(node, "expected a block or a number, but this is a condition");
            case Key _ ->
                throw error(
                        node,
                        "a block's position depends on block shape, so it can only be joined, grouped or selected");
        };
    }

    Numeric number(Expression expression) {
        if (bind(expression) instanceof Numeric number && number.type() != Type.BOOLEAN) {
            return number;
        }
        throw error(expression, "expected a number made of constants and indices");
    }

    IndexExpression integer(Expression expression) {
        Numeric number = number(expression);
        if (number.type() != Type.INTEGER) {
            throw error(expression, "expected an integer");
        }
        return number.value();
    }

    /**
     * Binds an integer that must not depend on the iteration.
     *
     * @param what names its purpose, as the subject of a sentence
     */
    IndexExpression steadyInteger(Expression expression, String what) {
        IndexExpression value = integer(expression);
        if (value.varies()) {
            throw error(expression, what + " must not depend on the iteration");
        }
        return value;
    }

    IndexExpression condition(Expression expression) {
        if (bind(expression) instanceof Numeric(var value, var type) && type == Type.BOOLEAN) {
            return value;
        }
        throw error(expression, "expected a condition on indices");
    }

    /** Binds a use of a column. */
    BoundExpression use(Node node, ColumnScope.Column column) {
        if (!(column.meaning() instanceof Key)) {
            calls.noteColumnAt(node);
        }
        return column.meaning() instanceof Block(var term, var rows, var cols)
                ? blockFunctions.block(positions.apply(node), term, rows, cols)
                : column.meaning();
    }

    /**
     * The error for a construct that the language lacks. It names the construct by its class: an {@code InPredicate} is
     * an "in predicate".
     */
    static ProgramException unsupported(TextPosition position, Node node) {
        Node culprit = node instanceof Predicated predicated ? predicated.getPredicate() : node;
        String words = culprit.getClass().getSimpleName().replaceAll("(?<=.)(?=[A-Z])", " ");
        return position.error("a recursive program does not support this " + words.toLowerCase(Locale.ROOT));
    }

    private BoundExpression decimal(DecimalLiteral literal) {
        try {
            return VisibleNames.constant(Double.parseDouble(literal.getValue()), Type.REAL);
        } catch (NumberFormatException e) {
            throw error(literal, "this is not a number");
        }
    }

    private BoundExpression name(Identifier identifier) {
        String name = VisibleNames.of(identifier);
        return scope.find(positions.apply(identifier), Optional.empty(), name)
                .map(column -> use(identifier, column))
                .or(() -> Optional.ofNullable(names.numbers().get(name)))
                .orElseThrow(() -> error(
                        identifier,
                        MatrixFunction.named(name).isPresent()
                                ? name + " takes whole tables, so in a query it stands after FROM or JOIN"
                                : "unknown name " + name
                                        + VisibleNames.hint(
                                                name, names.numbers().keySet())));
    }

    private BoundExpression qualified(DereferenceExpression expression) {
        if (!(expression.getBase() instanceof Identifier table)
                || expression.getField().isEmpty()) {
            throw error(expression, "expected a column, such as w.m");
        }
        String name = VisibleNames.of(expression.getField().get());
        return scope.find(positions.apply(table), Optional.of(VisibleNames.of(table)), name)
                .map(column -> use(table, column))
                .orElseThrow(() -> error(table, "unknown column " + VisibleNames.of(table) + "." + name));
    }

    private BoundExpression signed(ArithmeticUnaryExpression signed) {
        BoundExpression operand = bind(signed.getValue());
        if (signed.getSign() == ArithmeticUnaryExpression.Sign.PLUS) {
            return operand;
        }
        return NumberFunctions.call("-", List.of(VisibleNames.constant(0, Type.INTEGER), operand))
                .map(BoundExpression.class::cast)
                .orElseGet(() -> BlockFunctions.unary(UnaryFunction.NEGATE, asBlock(signed, operand)));
    }

    private Numeric element(SubscriptExpression subscript) {
        if (!(subscript.getBase() instanceof Array array)) {
            throw error(subscript, "only ARRAY[...] can be subscripted");
        }
        List<Numeric> elements = array.getValues().stream().map(this::number).toList();
        IndexExpression index = steadyInteger(subscript.getIndex(), "a subscript");
        return new Numeric(
                new IndexExpression.Element(
                        elements.stream().map(Numeric::value).toList(), index),
                NumberFunctions.common(elements));
    }

    private Numeric cases(SearchedCaseExpression cases) {
        deepen(cases, cases.getWhenClauses().size());
        Numeric result = orElse(cases, cases.getDefaultValue());
        for (WhenClause clause : cases.getWhenClauses().reversed()) {
            if (!(clause.getMatch() instanceof WhenClause.Operand(Expression condition))) {
                throw error(clause, "expected a condition on indices");
            }
            result = choice(condition, clause.getResult(), result);
        }
        return result;
    }

    private Numeric orElse(Node node, Optional<Expression> otherwise) {
        return number(otherwise.orElseThrow(
                () -> error(node, "there is no NULL here, so this needs a value for the other case")));
    }

    private Numeric choice(Expression condition, Expression then, Numeric otherwise) {
        Numeric chosen = number(then);
        return new Numeric(
                new IndexExpression.If(condition(condition), chosen.value(), otherwise.value()),
                NumberFunctions.common(List.of(chosen, otherwise)));
    }

    private Numeric comparison(Predicated predicated) {
        if (!(predicated.getPredicate() instanceof ComparisonPredicate comparison)) {
            throw unsupported(positions.apply(predicated), predicated);
        }
        IndexExpression left = number(predicated.getValue()).value();
        IndexExpression right = number(comparison.getRight()).value();
        return new Numeric(NumberFunctions.compare(comparison.getOperator(), left, right), Type.BOOLEAN);
    }

    private Numeric logical(LogicalExpression logical) {
        deepen(logical, logical.getTerms().size());
        IndexExpression.Function function = logical.getOperator() == LogicalExpression.Operator.AND
                ? IndexExpression.Function.LEAST
                : IndexExpression.Function.GREATEST;
        return new Numeric(
                logical.getTerms().stream()
                        .map(this::condition)
                        .reduce(function::of)
                        .orElseThrow(),
                Type.BOOLEAN);
    }

    private void deepen(Node node, int levels) {
        depth += levels;
        if (depth > DEPTH_MAX) {
            throw error(node, "this expression is more than " + DEPTH_MAX + " levels deep; split it into definitions");
        }
    }

    private ProgramException error(Node node, String problem) {
        return positions.apply(node).error(problem);
    }
}
