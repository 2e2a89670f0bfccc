package dev.weft.algebra.bind;

import dev.weft.algebra.syntax.Position;
import dev.weft.algebra.template.Arithmetic;
import dev.weft.algebra.template.Source;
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
final class Generators {
    private static final Map<String, List<String>> PARAMETERS = Map.of(
            "random_blocks", List.of("row_count", "col_count", "stream", "scale", "distribution"),
            "constant_blocks", List.of("row_count", "col_count", "value"),
            "zero_blocks", List.of("row_count", "col_count"));

    private final Position position;
    private final String function;
    private final Map<String, Expression> arguments = new HashMap<>();

    private Generators(Position position, String function) {
        this.position = position;
        this.function = function;
    }

    static Source.Generated bind(TableFunctionInvocation call, Context context) {
        Generators generator =
                new Generators(context.position(call), call.getName().toString().toLowerCase(Locale.ROOT));
        generator.collect(call.getArguments(), context);
        return generator.source(ExpressionBinder.ofNumbers(context::position, context.names()));
    }

    private void collect(List<TableFunctionArgument> given, Context context) {
        List<String> parameters = PARAMETERS.get(function);
        if (parameters == null) {
            throw position.error("unknown table function " + function
                    + "; there are random_blocks, constant_blocks and zero_blocks");
        }
        for (TableFunctionArgument argument : given) {
            String next = arguments.size() < parameters.size() ? parameters.get(arguments.size()) : "";
            String name = argument.getName().map(Names::of).orElse(next);
            if (!parameters.contains(name)
                    || !(argument.getValue() instanceof Expression value)
                    || arguments.put(name, value) != null) {
                throw context.position(argument)
                        .error(function + " takes " + String.join(", ", parameters) + ", once each");
            }
        }
    }

    private Source.Generated source(ExpressionBinder binder) {
        Arithmetic rows = binder.steadyInteger(required("row_count"), "a size");
        Arithmetic cols = binder.steadyInteger(required("col_count"), "a size");
        if (!function.equals("random_blocks")) {
            Arithmetic value = function.equals("zero_blocks")
                    ? Arithmetic.ZERO
                    : binder.number(required("value")).value();
            return new Source.Generated(position, rows, cols, value, Optional.empty());
        }
        Arithmetic scale =
                optional("scale").map(value -> binder.number(value).value()).orElse(Arithmetic.ONE);
        Arithmetic stream = optional("stream").map(binder::integer).orElse(Arithmetic.ZERO);
        Distribution distribution =
                optional("distribution").map(this::distribution).orElse(Distribution.NORMAL);
        return new Source.Generated(position, rows, cols, scale, Optional.of(new Source.Draw(distribution, stream)));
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
