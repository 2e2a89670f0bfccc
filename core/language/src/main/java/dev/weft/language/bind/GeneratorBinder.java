package dev.weft.language.bind;

import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.tensor.Formula.Distribution;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.StringLiteral;
import io.trino.sql.tree.TableFunctionInvocation;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Binds the table functions that make a matrix from nothing. */
final class GeneratorBinder {
    private static final Map<String, List<String>> PARAMETERS = Map.of(
            "random_blocks", List.of("row_count", "col_count", "stream", "scale", "distribution"),
            "constant_blocks", List.of("row_count", "col_count", "value"),
            "zero_blocks", List.of("row_count", "col_count"));

    private final TextPosition position;
    private final String function;
    private final Map<String, Expression> arguments = new HashMap<>();

    private GeneratorBinder(TextPosition position, String function) {
        this.position = position;
        this.function = function;
    }

    static boolean knows(String function) {
        return PARAMETERS.containsKey(function);
    }

    /** Binds a generator that a query reads, as in {@code TABLE(zero_blocks(3, 4))}. */
    static FromItem.Generated bind(TableFunctionInvocation call, DefinitionContext context) {
        String function = call.getName().toString().toLowerCase(Locale.ROOT);
        if (!knows(function)) {
            throw context.position(call)
                    .error("unknown table function " + function
                            + "; there are random_blocks, constant_blocks and zero_blocks");
        }
        GeneratorBinder generator = new GeneratorBinder(context.position(call), function);
        call.getArguments()
                .forEach(
                        argument -> generator.add(context.position(argument), argument.getName(), argument.getValue()));
        return generator.source(ExpressionBinder.ofNumbers(context::position, context.names()));
    }

    /** Binds a generator in an expression over whole tables, which was parsed from the text that starts at {@code start}. */
    static FromItem.Generated bind(FunctionCall call, TextPosition start, VisibleNames names) {
        GeneratorBinder generator = new GeneratorBinder(start.of(call), CallBinder.lowerCaseName(call));
        call.getArguments()
                .forEach(argument -> generator.add(start.of(argument), argument.getName(), argument.getValue()));
        return generator.source(ExpressionBinder.ofNumbers(start::of, names));
    }

    private void add(TextPosition at, Optional<Identifier> givenName, Node argument) {
        List<String> parameters = PARAMETERS.get(function);
        String next = arguments.size() < parameters.size() ? parameters.get(arguments.size()) : "";
        String name = givenName.map(VisibleNames::of).orElse(next);
        if (!parameters.contains(name)
                || !(argument instanceof Expression value)
                || arguments.put(name, value) != null) {
            throw at.error(function + " takes " + String.join(", ", parameters) + ", once each");
        }
    }

    private FromItem.Generated source(ExpressionBinder binder) {
        IndexExpression rows = binder.steadyInteger(required("row_count"), "a size");
        IndexExpression cols = binder.steadyInteger(required("col_count"), "a size");
        if (!function.equals("random_blocks")) {
            IndexExpression value = function.equals("zero_blocks")
                    ? IndexExpression.ZERO
                    : binder.number(required("value")).value();
            return new FromItem.Generated(position, rows, cols, value, Optional.empty());
        }
        IndexExpression scale =
                optional("scale").map(value -> binder.number(value).value()).orElse(IndexExpression.ONE);
        IndexExpression stream = optional("stream").map(binder::integer).orElse(IndexExpression.ZERO);
        Distribution distribution =
                optional("distribution").map(this::distribution).orElse(Distribution.NORMAL);
        return new FromItem.Generated(
                position, rows, cols, scale, Optional.of(new FromItem.Draw(distribution, stream)));
    }

    private Distribution distribution(Expression name) {
        return switch (name instanceof StringLiteral literal ? literal.getValue() : "") {
            case "normal" -> Distribution.NORMAL;
            case "uniform" -> Distribution.UNIFORM;
            default -> throw position.error("the distribution must be 'normal' or 'uniform'");
        };
    }

    private Optional<Expression> optional(String name) {
        return Optional.ofNullable(arguments.get(name));
    }

    private Expression required(String name) {
        return optional(name).orElseThrow(() -> position.error(function + " needs its " + name));
    }
}
