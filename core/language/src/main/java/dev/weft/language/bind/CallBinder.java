package dev.weft.language.bind;

import dev.weft.language.ProgramException;
import dev.weft.language.bind.BlockFunctions.Contraction;
import dev.weft.language.bind.BoundExpression.Block;
import dev.weft.language.bind.BoundExpression.Numeric;
import dev.weft.language.syntax.MatrixFunction;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Term;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula.UnaryFunction;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Node;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what the operators, functions and aggregates in one scope's expressions mean. */
final class CallBinder {
    private static final IndexExpression TWO = new IndexExpression.Constant(2);

    private static final Set<String> ALL_NAMES = Stream.concat(
                    BlockFunctions.NAMES.stream(),
                    Stream.of(MatrixFunction.values()).map(MatrixFunction::sqlName))
            .collect(Collectors.toUnmodifiableSet());

    private final ExpressionBinder expressions;
    private final Function<Node, TextPosition> positions;
    private final JoinKeys keys;
    private final BlockFunctions blockFunctions;
    /**
     * The query's grouping, which is present while an aggregate may appear: in a select list, outside other aggregates.
     */
    private Optional<Grouping> grouping;

    CallBinder(
            ExpressionBinder expressions,
            Function<Node, TextPosition> positions,
            JoinKeys keys,
            Optional<Grouping> grouping) {
        this.expressions = expressions;
        this.positions = positions;
        this.keys = keys;
        this.blockFunctions = new BlockFunctions(keys);
        this.grouping = grouping;
    }

    BoundExpression call(FunctionCall call) {
        return call(call, nameOf(call), call.argumentValues());
    }

    /** Notes the use of a column. Outside an aggregate, that is a mistake if the query has one. */
    void noteColumnAt(Node node) {
        grouping.ifPresent(open -> open.usedOutside(positions.apply(node)));
    }

    private String nameOf(FunctionCall call) {
        plainArguments(positions.apply(call), call);
        return lowerCaseName(call);
    }

    static String lowerCaseName(FunctionCall call) {
        return call.getName().toString().toLowerCase(Locale.ROOT);
    }

    static List<Expression> plainArguments(TextPosition position, FunctionCall call) {
        if (call.isDistinct()
                || call.hasNamedArguments()
                || call.getWindow().isPresent()
                || call.getFilter().isPresent()
                || call.getOrderBy().isPresent()
                || call.getNullTreatment().isPresent()
                || call.getProcessingMode().isPresent()) {
            throw position.error("a function here takes plain arguments: no names, DISTINCT, FILTER, ORDER BY or OVER");
        }
        return call.argumentValues();
    }

    BoundExpression call(Node node, String name, List<Expression> arguments) {
        if (name.equals("sum") || name.equals("max")) {
            requireArguments(positions.apply(node), name, arguments, 1);
            return aggregate(node, name.equals("sum") ? Fold.SUM : Fold.MAX, arguments.getFirst());
        }
        List<BoundExpression> operands =
                arguments.stream().map(expressions::bind).toList();
        Optional<Numeric> number = NumberFunctions.call(name, operands);
        return number.isPresent() ? number.get() : blockCall(node, name, operands);
    }

    private Block blockCall(Node node, String name, List<BoundExpression> operands) {
        TextPosition position = positions.apply(node);
        if (!BlockFunctions.NAMES.contains(name)) {
            throw position.error(
                    NumberFunctions.knows(name)
                            ? name + " takes only plain numbers, and one or two of them"
                            : "unknown function " + name + VisibleNames.hint(name, ALL_NAMES));
        }
        requireArguments(position, name, operands, arity(name));
        List<Block> all = operands.stream()
                .map(operand -> expressions.asBlock(node, operand))
                .toList();
        Block first = all.getFirst();
        return switch (name) {
            case "transpose" -> BlockFunctions.transposed(first);
            case "pow", "power" -> BlockFunctions.power(position, first, plain(node, name, operands.get(1)));
            case "dropout" ->
                BlockFunctions.like(
                        first,
                        new Term.Dropout(
                                first.term(), plain(node, name, operands.get(1)), plain(node, name, operands.get(2))));
            case "norm" ->
                BlockFunctions.unary(
                        UnaryFunction.SQRT,
                        alone(
                                position,
                                squares(position, first),
                                "norm sees one block; write sqrt(sum(pow(norm(m), 2)))"));
            case String _
            when BlockFunctions.UNARY.containsKey(name) -> BlockFunctions.unary(BlockFunctions.UNARY.get(name), first);
            case String _
            when BlockFunctions.BINARY.containsKey(name) ->
                blockFunctions.binary(position, BlockFunctions.BINARY.get(name), first, all.getLast());
            default -> {
                String aggregate = BlockFunctions.CONTRACTIONS.get(name).name().toLowerCase(Locale.ROOT);
                String otherwise = name + " sees one block; it must stand directly inside " + aggregate + "(...)";
                yield alone(position, blockFunctions.contract(position, name, all), otherwise);
            }
        };
    }

    private static int arity(String name) {
        return switch (name) {
            case "dropout" -> 3;
            case "matmul", "pow", "power" -> 2;
            default -> BlockFunctions.BINARY.containsKey(name) ? 2 : 1;
        };
    }

    /** Binds a contraction that no aggregate carries on across blocks, so that it must run along a single block. */
    private Block alone(TextPosition position, Contraction contraction, String otherwise) {
        keys.requireSingle(position, contraction.along(), otherwise);
        return contraction.result();
    }

    private Contraction squares(TextPosition position, Block block) {
        return blockFunctions.contract(
                position, "total", List.of(BlockFunctions.like(block, new Term.Power(block.term(), TWO))));
    }

    private Block aggregate(Node node, Fold fold, Expression argument) {
        Grouping open = grouping.orElseThrow(() -> error(node, "an aggregate is not allowed here"));
        grouping = Optional.empty();
        Contraction contraction = contraction(fold, argument);
        grouping = Optional.of(open);
        return open.aggregate(positions.apply(node), fold, contraction);
    }

    private Contraction contraction(Fold fold, Expression argument) {
        if (argument instanceof FunctionCall call) {
            TextPosition position = positions.apply(call);
            String name = nameOf(call);
            List<Expression> operands = call.argumentValues();
            if (BlockFunctions.CONTRACTIONS.get(name) == fold) {
                requireArguments(position, name, operands, arity(name));
                return blockFunctions.contract(
                        position,
                        name,
                        operands.stream().map(expressions::block).toList());
            }
            if (fold == Fold.SUM
                    && (name.equals("pow") || name.equals("power"))
                    && operands.size() == 2
                    && operands.getFirst() instanceof FunctionCall base
                    && nameOf(base).equals("norm")
                    && base.argumentValues().size() == 1
                    && expressions.number(operands.getLast()).value().equals(TWO)) {
                return squares(position, expressions.block(base.argumentValues().getFirst()));
            }
        }
        return new Contraction(expressions.block(argument), Set.of());
    }

    private IndexExpression plain(Node node, String function, BoundExpression operand) {
        if (operand instanceof Numeric number) {
            return number.value();
        }
        throw error(node, "only the first argument of " + function + " may come from a table");
    }

    static void requireArguments(TextPosition position, String function, List<?> arguments, int count) {
        if (arguments.size() != count) {
            throw position.error(function + " takes " + count + (count == 1 ? " argument" : " arguments"));
        }
    }

    private ProgramException error(Node node, String problem) {
        return positions.apply(node).error(problem);
    }
}
