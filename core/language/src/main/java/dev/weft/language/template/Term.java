package dev.weft.language.template;

import dev.weft.language.Operator.Axis;
import dev.weft.language.syntax.MatrixFunction;
import dev.weft.language.syntax.TextPosition;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import java.util.List;

/** An expression over whole matrices. */
public sealed interface Term {
    /** A value column of the block query's sources, which are numbered through all of them. */
    record Column(int index) implements Term {}

    /** The result of one of the block query's aggregates. */
    record Aggregated(int index) implements Term {}

    record Numeric(IndexExpression value) implements Term {}

    record Unary(UnaryFunction function, Term operand) implements Term {}

    record Binary(BinaryFunction function, Term left, Term right) implements Term {}

    /** A power whose exponent does not depend on the iteration. */
    record Power(Term base, IndexExpression exponent) implements Term {}

    record Dropout(Term operand, IndexExpression rate, IndexExpression stream) implements Term {}

    record Product(Term left, Term right) implements Term {}

    record Transposed(Term operand) implements Term {}

    record Reduced(Fold fold, Axis over, Term operand) implements Term {}

    /** The sum of all elements. */
    record Total(Term operand) implements Term {}

    /** @param numbers the arguments after the tables, which do not depend on the iteration */
    record Call(TextPosition position, MatrixFunction function, List<Term> operands, List<IndexExpression> numbers)
            implements Term {}
}
