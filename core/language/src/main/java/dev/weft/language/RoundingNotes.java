package dev.weft.language;

import dev.weft.tensor.Formula;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Summation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/** Writes the comment that ends a printed program of 8-bit precision. It names each table that is rounded, and says how. */
public final class RoundingNotes {
    private static final int NAMES_IN_A_LINE = 6;

    private RoundingNotes() {}

    /** @param tables the name of each operator of the exact step */
    public static String of(Step exact, SortedMap<Integer, Slot> tables) {
        Step mixed = IntegerProducts.withIntegerTiles(MixedPrecision.rounded(exact));
        var integers = new IntegerStep(mixed, IntegerProducts.ofTraining(mixed));
        Map<String, List<Slot>> byRule = new LinkedHashMap<>();
        tables.forEach((id, table) -> {
            List<Operator> operators = integers.operatorsOf(id);
            for (int index = 0; index < operators.size(); index++) {
                String subject = index == 0 ? "" : "For products and sums over the batch only: ";
                rule(operators.get(index))
                        .ifPresent(rule -> byRule.computeIfAbsent(subject + rule, _ -> new ArrayList<>())
                                .add(table));
            }
        });
        var text = new StringBuilder("""

                /* What precision = 'int8' makes of these tables. A segment is %d terms of one row of a left operand, or of one
                   column of a right one. Its integers share a scale, which is a power of two. Ties go to the even integer.
                """.formatted(Quantization.SEGMENT));
        byRule.forEach((rule, names) -> {
            text.append("   ").append(rule);
            for (int index = 0; index < names.size(); index++) {
                text.append(index % NAMES_IN_A_LINE == 0 ? "\n       " : " ").append(names.get(index));
            }
            text.append('\n');
        });
        return text.append("*/").toString();
    }

    private static Optional<String> rule(Operator operator) {
        if (operator instanceof Operator.Product product) {
            return rule(product.summation());
        }
        if (operator instanceof Operator.Orthogonalize tiles && tiles.integers()) {
            return Optional.of("Orthogonalised with products of 8-bit integers");
        }
        if (!(operator instanceof Operator.Apply apply && apply.formula() instanceof Formula.Unary last)) {
            return Optional.empty();
        }
        return switch (last.function()) {
            case BFLOAT16 -> Optional.of("Rounded to bfloat16");
            case INT8_SIGNED, INT8_UNSIGNED ->
                Optional.of("Rounded to " + range(last.function().quantization()));
            case INT8_RECTIFIED ->
                Optional.of("Rounded to " + range(Quantization.UNSIGNED) + ", and to at least 1 if above zero");
            default -> Optional.empty();
        };
    }

    private static Optional<String> rule(Summation summation) {
        if (summation.quantizes()) {
            return Optional.of("A product of %s by %s%s, whose segments are %s"
                    .formatted(
                            range(summation.left()),
                            range(summation.right()),
                            summation.left().dithers() ? ", both dithered" : "",
                            summation.anyOrder()
                                    ? "rounded to a grid and added exactly"
                                    : "added in order, in float32"));
        }
        String chains = summation.meeting() == Integer.MAX_VALUE
                ? ""
                : ", in two chains that meet at term " + summation.meeting();
        return summation.rounds()
                ? Optional.of("A product whose sums are rounded to %d bits after every %d terms%s"
                        .formatted(summation.bits(), Summation.SEGMENT, chains))
                : Optional.empty();
    }

    private static String range(Quantization quantization) {
        return quantization.lowest() + "..." + quantization.highest();
    }
}
