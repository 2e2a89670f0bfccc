package dev.weft.language.bind;

import dev.weft.language.Operator.Axis;
import dev.weft.language.bind.BoundExpression.Block;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Term;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The functions of blocks, and what each does with the keys of its operands. */
final class BlockFunctions {
    static final Map<String, UnaryFunction> UNARY = Map.ofEntries(
            Map.entry("abs", UnaryFunction.ABS),
            Map.entry("sign", UnaryFunction.SIGN),
            Map.entry("sqrt", UnaryFunction.SQRT),
            Map.entry("exp", UnaryFunction.EXP),
            Map.entry("ln", UnaryFunction.LN),
            Map.entry("relu", UnaryFunction.RELU),
            Map.entry("step", UnaryFunction.STEP),
            Map.entry("sigmoid", UnaryFunction.SIGMOID),
            Map.entry("tanh", UnaryFunction.TANH),
            Map.entry("gelu", UnaryFunction.GELU),
            Map.entry("gelu_slope", UnaryFunction.GELU_SLOPE));

    static final Map<String, BinaryFunction> BINARY = Map.of(
            "+", BinaryFunction.ADD,
            "-", BinaryFunction.SUBTRACT,
            "*", BinaryFunction.MULTIPLY,
            "/", BinaryFunction.DIVIDE,
            "maximum", BinaryFunction.MAX,
            "minimum", BinaryFunction.MIN);

    /** The functions that run along an axis of a block, and the aggregate that carries each on across blocks. */
    static final Map<String, Fold> CONTRACTIONS = Map.of(
            "matmul", Fold.SUM,
            "total", Fold.SUM,
            "row_sums", Fold.SUM,
            "col_sums", Fold.SUM,
            "row_maxima", Fold.MAX,
            "col_maxima", Fold.MAX);

    static final Set<String> NAMES = Stream.of(
                    UNARY.keySet(),
                    BINARY.keySet(),
                    CONTRACTIONS.keySet(),
                    Set.of("transpose", "norm", "pow", "power", "dropout", "sum", "max"))
            .flatMap(Set::stream)
            .collect(Collectors.toUnmodifiableSet());

    /** @param along the classes of keys that the work runs along */
    record Contraction(Block result, Set<Integer> along) {}

    private final JoinKeys keys;

    BlockFunctions(JoinKeys keys) {
        this.keys = keys;
    }

    static Block unary(UnaryFunction function, Block operand) {
        return like(operand, new Term.Unary(function, operand.term()));
    }

    static Block like(Block operand, Term term) {
        return new Block(term, operand.rows(), operand.cols());
    }

    static Block transposed(Block operand) {
        return new Block(new Term.Transposed(operand.term()), operand.cols(), operand.rows());
    }

    static Block power(TextPosition position, Block base, IndexExpression exponent) {
        if (exponent.varies()) {
            throw position.error("the exponent of a block must not depend on the iteration; write exp(y * ln(x))");
        }
        return like(base, new Term.Power(base.term(), exponent));
    }

    Block binary(TextPosition position, BinaryFunction function, Block left, Block right) {
        Term term = new Term.Binary(function, left.term(), right.term());
        if (function == BinaryFunction.MULTIPLY) {
            if (right.term() instanceof Term.Unary(var inner, var gate) && inner == UnaryFunction.STEP) {
                term = new Term.Binary(BinaryFunction.GATE, left.term(), gate);
            } else if (left.term() instanceof Term.Unary(var inner, var gate) && inner == UnaryFunction.STEP) {
                term = new Term.Binary(BinaryFunction.GATE, right.term(), gate);
            }
        }
        return block(position, term, union(left.rows(), right.rows()), union(left.cols(), right.cols()));
    }

    /**
     * Makes a block, and requires that no key numbers both its rows and its columns. That would select the blocks of a
     * diagonal, which depends on the shape of the blocks.
     */
    Block block(TextPosition position, Term term, Set<Integer> rows, Set<Integer> cols) {
        Block block = new Block(term, keys.classesOf(rows), keys.classesOf(cols));
        keys.requireSingle(
                position,
                intersection(block.rows(), block.cols()),
                "it numbers both the rows and the columns of these blocks; is a transpose missing?");
        return block;
    }

    Contraction contract(TextPosition position, String function, List<Block> operands) {
        Block operand = operands.getFirst();
        if (function.equals("matmul")) {
            return product(position, operand, operands.getLast());
        }
        boolean keepsRows = function.startsWith("row_");
        boolean keepsCols = function.startsWith("col_");
        Set<Integer> alongRows = keepsRows ? Set.of() : operand.rows();
        Set<Integer> alongCols = keepsCols ? Set.of() : operand.cols();
        keys.requireOneWide(position, alongRows);
        keys.requireOneWide(position, alongCols);
        Term term = keepsRows || keepsCols
                ? new Term.Reduced(CONTRACTIONS.get(function), keepsRows ? Axis.COLS : Axis.ROWS, operand.term())
                : new Term.Total(operand.term());
        return new Contraction(
                new Block(term, keepsRows ? operand.rows() : Set.of(), keepsCols ? operand.cols() : Set.of()),
                union(alongRows, alongCols));
    }

    private Contraction product(TextPosition position, Block left, Block right) {
        Set<Integer> inner = intersection(left.cols(), right.rows());
        keys.requireSingle(
                position,
                difference(union(left.cols(), right.rows()), inner),
                "matmul needs a join of its left operand's columns to its right operand's rows");
        keys.requireOneWide(position, inner);
        Term term = new Term.Product(left.term(), right.term());
        return new Contraction(block(position, term, left.rows(), right.cols()), inner);
    }

    static Set<Integer> union(Set<Integer> left, Set<Integer> right) {
        Set<Integer> result = new TreeSet<>(left);
        result.addAll(right);
        return result;
    }

    static Set<Integer> intersection(Set<Integer> left, Set<Integer> right) {
        Set<Integer> result = new TreeSet<>(left);
        result.retainAll(right);
        return result;
    }

    static Set<Integer> difference(Set<Integer> left, Set<Integer> right) {
        Set<Integer> result = new TreeSet<>(left);
        result.removeAll(right);
        return result;
    }
}
