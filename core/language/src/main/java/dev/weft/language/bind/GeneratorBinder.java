package dev.weft.language.bind;

import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.tensor.Formula.Distribution;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.StringLiteral;
import io.trino.sql.tree.TableFunctionArgument;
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

    static FromItem.Generated bind(TableFunctionInvocation call, DefinitionContext context) {
        GeneratorBinder generator = new GeneratorBinder(
                context.position(call), call.getName().toString().toLowerCase(Locale.ROOT));
        generator.collect(call.getArguments(), context);
        return generator.source(ExpressionBinder.ofNumbers(context::position, context.names()));
    }

    private void collect(List<TableFunctionArgument> given, DefinitionContext context) {
        List<String> parameters = PARAMETERS.get(function);
        if (parameters == null) {
            throw position.error("unknown table function " + function
                    + "; there are random_blocks, constant_blocks and zero_blocks");
        }
        for (TableFunctionArgument argument : given) {
            String next = arguments.size() < parameters.size() ? parameters.get(arguments.size()) : "";
            String name = argument.getName().map(VisibleNames::of).orElse(next);
            if (!parameters.contains(name)
                    || !(argument.getValue() instanceof Expression value)
                    || arguments.put(name, value) != null) {
                throw context.position(argument)
                        .error(function + " takes " + String.join(", ", parameters) + ", once each");
            }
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
