package dev.weft.planner.print;

import static java.util.stream.Collectors.joining;

import dev.weft.language.template.BlockQuery;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Template;
import dev.weft.language.template.Term;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;

/** Prints bound definitions as formulas over whole matrices. The indices after the iteration's are called l, l2, ... */
public final class TemplatePrinter {
    private TemplatePrinter() {}

    public static String print(List<Template> templates) {
        return templates.stream()
                .map(template -> "%-20s = %s\n".formatted(head(template), value(template.query())))
                .collect(joining());
    }

    private static String head(Template template) {
        var head = new StringBuilder(template.family());
        head.append(
                template.first() == template.last()
                        ? "[" + template.first() + "]"
                        : "[i:" + template.first() + "..."
                                + (template.last() == Template.ENDLESS ? "" : template.last()) + "]");
        for (int index = 0; index < template.patterns().size(); index++) {
            Template.Pattern pattern = template.patterns().get(index);
            String from = index(pattern.from());
            String to = pattern.to().map(TemplatePrinter::index).orElse("");
            head.append(from.equals(to) ? "[" + from + "]" : "[" + variable(index) + ":" + from + "..." + to + "]");
        }
        return head.toString();
    }

    private static String value(BlockQuery query) {
        return term(query.values().getFirst(), query);
    }

    /** Every source here has one value, so a column's number is that of its source. */
    private static String term(Term term, BlockQuery query) {
        return switch (term) {
            case Term.Column column -> source(query.sources().get(column.index()));
            case Term.Aggregated aggregated ->
                term(query.aggregates().get(aggregated.index()).term(), query);
            case Term.Numeric number -> index(number.value());
            case Term.Unary unary -> call(unary.function(), term(unary.operand(), query));
            case Term.Binary binary -> call(binary.function(), term(binary.left(), query), term(binary.right(), query));
            case Term.Product product -> call("matmul", term(product.left(), query), term(product.right(), query));
            case Term.Transposed transposed -> term(transposed.operand(), query) + "'";
            case Term.Total total -> call("total", term(total.operand(), query));
            default -> term.toString();
        };
    }

    private static String source(FromItem source) {
        return switch (source) {
            case FromItem.Reference reference ->
                reference.family() + "[" + iteration(reference.when()) + "]"
                        + reference.indices().stream()
                                .map(index -> "[" + index(index) + "]")
                                .collect(joining());
            case FromItem.Generated generated ->
                call(
                        generated.draw().isPresent() ? "random" : "constant",
                        index(generated.rows()),
                        index(generated.cols()));
            case FromItem.Subquery subquery -> value(subquery.query());
            default -> source.toString();
        };
    }

    private static String iteration(FromItem.When when) {
        return switch (when) {
            case FromItem.Fixed fixed -> String.valueOf(fixed.iteration());
            case FromItem.Relative relative -> relative.offset().at(0) == 0 ? "i" : "i" + index(relative.offset());
        };
    }

    private static String index(IndexExpression index) {
        return switch (index) {
            case IndexExpression.Constant constant -> number(String.valueOf(constant.value()));
            case IndexExpression.Iteration _ -> "i";
            case IndexExpression.Variable variable -> variable(variable.id());
            case IndexExpression.Call call -> call(call.function(), index(call.left()), index(call.right()));
            case IndexExpression.Element element ->
                element.array().stream().map(TemplatePrinter::index).collect(joining(", ", "[", "]")) + "["
                        + index(element.index()) + "]";
            default -> index.toString();
        };
    }

    private static String variable(int id) {
        return id == 0 ? "l" : "l" + (id + 1);
    }

    static String number(String numeral) {
        return new BigDecimal(numeral).stripTrailingZeros().toPlainString();
    }

    /** Prints a function with its arguments, and the four basic operations between theirs. */
    static String call(Object function, String... arguments) {
        String name = function.toString().toLowerCase(Locale.ROOT);
        int basic = List.of("add", "subtract", "multiply", "divide").indexOf(name);
        if (basic < 0) {
            return name + "(" + String.join(", ", arguments) + ")";
        }
        return operand(arguments[0]) + " " + "+-*/".charAt(basic) + " " + operand(arguments[1]);
    }

    /** Encloses an operand that has an operator of its own outside all brackets. */
    private static String operand(String text) {
        int depth = 0;
        for (char symbol : text.toCharArray()) {
            depth += symbol == '(' || symbol == '[' ? 1 : symbol == ')' || symbol == ']' ? -1 : 0;
            if (depth == 0 && symbol == ' ') {
                return "(" + text + ")";
            }
        }
        return text;
    }
}
