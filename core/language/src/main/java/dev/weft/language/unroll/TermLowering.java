package dev.weft.language.unroll;

import dev.weft.language.Shape;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Term;
import dev.weft.language.unroll.MatrixValue.Extent;
import dev.weft.tensor.product.OrthogonalTiles;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Turns the terms of one pass of a query into nodes.
 *
 * @param wholeTables the position of the expression over whole tables that the terms belong to, if they do. Its shapes are
 *     checked here, since it has no joins to do so.
 */
record TermLowering(
        OperatorLowering iteration,
        TemplateInstance instance,
        Optional<TextPosition> wholeTables,
        List<MatrixNode> columns,
        List<MatrixNode> aggregates) {
    MatrixNode lower(Term term) {
        return iteration.algebra().lowered(node(term));
    }

    MatrixNode generate(FromItem.Generated source) {
        int rows = source.rows().integer(instance.variables());
        int cols = source.cols().integer(instance.variables());
        if (rows < 1 || cols < 1) {
            throw source.position().error("a matrix needs at least one row and one column, not " + rows + " x " + cols);
        }
        Optional<FromItem.Draw> draw =
                source.draw().map(open -> new FromItem.Draw(open.distribution(), known(open.stream())));
        return iteration.algebra().generated(rows, cols, known(source.scale()), draw);
    }

    private MatrixNode node(Term term) {
        MatrixAlgebra algebra = iteration.algebra();
        return switch (term) {
            case Term.Column(int index) -> columns.get(index);
            case Term.Aggregated(int index) -> aggregates.get(index);
            case Term.Numeric(var value) -> algebra.number(known(value));
            case Term.Unary(var function, var operand) -> algebra.unary(function, node(operand));
            case Term.Binary(var function, var left, var right) -> {
                MatrixNode x = node(left);
                MatrixNode y = node(right);
                boolean fit = broadcasts(x.rows(), y.rows()) && broadcasts(x.cols(), y.cols());
                wholeTables.ifPresent(position -> require(fit, position, "element-wise work on", x, y));
                yield algebra.binary(function, x, y);
            }
            case Term.Power(var base, var exponent) ->
                algebra.power(lower(base), known(exponent).at(0));
            case Term.Dropout dropout -> dropout(dropout);
            case Term.Transposed(var operand) -> algebra.transposed(lower(operand));
            case Term.Product(var left, var right) -> {
                MatrixNode x = lower(left);
                MatrixNode y = lower(right);
                boolean fit = x.cols().length() == y.rows().length();
                wholeTables.ifPresent(position -> require(fit, position, "matmul of", x, y));
                yield algebra.product(x, y);
            }
            case Term.Reduced(var fold, var over, var operand) -> algebra.reduce(fold, over, lower(operand));
            case Term.Total(var operand) -> algebra.total(lower(operand));
            case Term.Call call -> call(call);
        };
    }

    private MatrixNode dropout(Term.Dropout dropout) {
        if (!iteration.isTraining()) {
            return lower(dropout.operand());
        }
        IndexExpression rate = known(dropout.rate());
        if (rate instanceof IndexExpression.Constant(double value)) {
            if (!(value >= 0 && value < 1)) {
                throw new ArithmeticException("a dropout rate must be at least 0 and less than 1, not " + value);
            }
            if (value == 0) {
                return lower(dropout.operand());
            }
        }
        return iteration.algebra().dropout(lower(dropout.operand()), rate, known(dropout.stream()));
    }

    private MatrixNode call(Term.Call call) {
        MatrixAlgebra algebra = iteration.algebra();
        RowFunctions rows = new RowFunctions(algebra);
        List<MatrixNode> operands = call.operands().stream().map(this::lower).toList();
        MatrixNode x = operands.getFirst();
        MatrixNode y = operands.getLast();
        return switch (call.function()) {
            case GRADIENT -> iteration.gradient(call.position(), instance, x, y);
            case STOP_GRADIENT -> algebra.composite(x);
            case ZEROS_LIKE -> algebra.zerosLike(x);
            case MEAN ->
                algebra.over(
                        algebra.total(x),
                        algebra.number(
                                (double) iteration.lengthInTraining(x.rows()) * iteration.lengthInTraining(x.cols())));
            case SOFTMAX -> rows.softmax(x);
            case LOG_SOFTMAX -> rows.logSoftmax(x);
            case CROSS_ENTROPY -> {
                require(x.value().kept().equals(y.value().kept()), call.position(), "cross_entropy of", x, y);
                yield rows.crossEntropy(x, y, isClasses(y));
            }
            case LAYER_NORM -> rows.normalised(x, true);
            case RMS_NORM -> rows.normalised(x, false);
            case L2_NORMALIZE -> rows.unitRows(x);
            case COLUMNS -> {
                int first = call.numbers().getFirst().integer(instance.variables());
                int count = call.numbers().getLast().integer(instance.variables());
                if (first < 1 || count < 1 || first - 1L + count > x.cols().length()) {
                    throw iteration.error(
                            call.position(),
                            instance,
                            "a table of %s has no %d columns from column %d on; they count from 1"
                                    .formatted(x, count, first));
                }
                yield algebra.columns(x, first - 1, count);
            }
            case PAD_COLUMNS -> {
                int before = call.numbers().getFirst().integer(instance.variables());
                int after = call.numbers().getLast().integer(instance.variables());
                if (before < 0 || after < 0) {
                    throw iteration.error(call.position(), instance, "pad_columns cannot add fewer than 0 columns");
                }
                yield algebra.columns(x, -before, Math.addExact(x.cols().length(), Math.addExact(before, after)));
            }
            case ORTHOGONALIZE -> orthogonalized(call, x);
            case CONCAT -> concat(call.position(), operands);
        };
    }

    private MatrixNode orthogonalized(Term.Call call, MatrixNode table) {
        int side = call.numbers().getFirst().integer(instance.variables());
        if (side < 2 || side > OrthogonalTiles.SIDE_MAX || Integer.bitCount(side) != 1) {
            throw iteration.error(
                    call.position(),
                    instance,
                    "a tile's side must be a power of two from 2 to %d, not %d"
                            .formatted(OrthogonalTiles.SIDE_MAX, side));
        }
        if (Stream.of(table.rows(), table.cols())
                .anyMatch(axis -> axis.batched() || axis.length() == Shape.KEY_SPACE)) {
            throw iteration.error(
                    call.position(), instance, "orthogonalize cannot take a table with a row for each example or key");
        }
        return iteration.algebra().orthogonalized(table, side);
    }

    /** Puts tables side by side, by padding each with zeros to its place and adding them up. */
    private MatrixNode concat(TextPosition position, List<MatrixNode> tables) {
        MatrixAlgebra algebra = iteration.algebra();
        int width = tables.stream().mapToInt(table -> table.cols().length()).reduce(0, Math::addExact);
        MatrixNode first = tables.getFirst();
        MatrixNode sum = algebra.columns(first, 0, width);
        int before = first.cols().length();
        for (MatrixNode table : tables.subList(1, tables.size())) {
            require(table.rows().length() == first.rows().length(), position, "concat of", first, table);
            sum = algebra.lowered(algebra.plus(sum, algebra.columns(table, -before, width)));
            before += table.cols().length();
        }
        return sum;
    }

    /** Whether a node is the table of labels and holds one-hot classes. A regression's labels have only one column. */
    private static boolean isClasses(MatrixNode labels) {
        return labels.operation() instanceof MatrixOperation.Named(var member, var _)
                && member.family().equals("labels")
                && labels.cols().length() > 1;
    }

    private static boolean broadcasts(Extent one, Extent other) {
        return one.length() == other.length() || one.equals(Extent.SINGLE) || other.equals(Extent.SINGLE);
    }

    private void require(boolean fit, TextPosition position, String work, MatrixNode left, MatrixNode right) {
        if (!fit) {
            throw iteration.error(position, instance, "shapes do not match: " + work + " " + left + " and " + right);
        }
    }

    private IndexExpression known(IndexExpression number) {
        return number.given(instance.variables());
    }
}
