package dev.weft.language.unroll;

import dev.weft.language.Cancellation;
import dev.weft.language.Operator.Axis;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.syntax.IndexBracket;
import dev.weft.language.syntax.IndexedName;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.IndexExpression;
import dev.weft.language.template.Template;
import dev.weft.language.unroll.MatrixValue.Extent;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints the nodes of one range of iterations as definitions, each a join or an aggregation that lowers to the same operator. */
final class JoinPrinter {
    /** The stem of the names of nodes that are not the gradient of any table. */
    static final String NAMELESS = "t";

    private final IterationRange iterations;
    private final Function<String, String> freshName;
    private final Set<String> timelessFamilies;
    private final boolean timeless;
    /** What each node that has a definition is called, with {@code %s} in place of the iteration's bracket. */
    private final Map<MatrixNode, String> names = new HashMap<>();

    private final Map<MatrixNode, String> hints = new HashMap<>();
    private final Set<ReferenceTarget> pastReads = new HashSet<>();
    private String iteration = "i";

    /**
     * @param freshName a name that nothing else has, from a suggestion
     * @param timeless whether the tables that it prints have no indices
     */
    JoinPrinter(
            IterationRange iterations,
            OperatorLowering lowering,
            Function<String, String> freshName,
            Set<String> timelessFamilies,
            boolean timeless) {
        this.iterations = iterations;
        this.freshName = freshName;
        this.timelessFamilies = timelessFamilies;
        this.timeless = timeless;
        for (BackwardPass backwardPass : lowering.backwardPasses()) {
            backwardPass.gradients().keySet().stream()
                    .sorted(Comparator.comparingInt(MatrixNode::id))
                    .forEach(node -> {
                        if (node.operation() instanceof MatrixOperation.Named(Slot member, var _)) {
                            hints.putIfAbsent(backwardPass.gradients().get(node), "d_" + flat(member));
                        }
                    });
        }
    }

    /** The definition of a table, after those of the nameless nodes that it needs and that have not been printed yet. */
    List<String> print(MatrixNode table, IndexedName head) {
        MatrixOperation.Named named = (MatrixOperation.Named) table.operation();
        iteration = head.brackets().stream()
                .limit(1)
                .flatMap(bracket ->
                        bracket instanceof IndexBracket.Range range ? range.variable().stream() : Stream.empty())
                .findFirst()
                .orElse("i");
        MatrixNode root = skipComposites(named.definition());
        NavigableSet<MatrixNode> unnamed = new TreeSet<>(Comparator.comparingInt(MatrixNode::id));
        Deque<MatrixNode> unvisited = new ArrayDeque<>(List.of(root));
        while (!unvisited.isEmpty()) {
            Cancellation.pass();
            MatrixNode node = unvisited.pop();
            if (!hasName(node) && unnamed.add(node)) {
                inputsOf(node).forEach(unvisited::push);
            }
        }
        List<String> definitions = new ArrayList<>();
        for (MatrixNode node : unnamed.headSet(root, false)) {
            String name = freshName.apply(hints.getOrDefault(node, NAMELESS)) + "%s";
            definitions.add(definition(name, query(node)));
            names.put(node, name);
        }
        String name = pattern(named.member());
        definitions.add(definition(name, hasName(root) ? "SELECT r, c, m FROM " + reference(root) : query(root)));
        names.putIfAbsent(root, name);
        return definitions;
    }

    /** A definition that does nothing but read a table of an earlier iteration. */
    String copyOf(ReferenceTarget target, String name) {
        return definition(name + "%s", "SELECT r, c, m FROM " + reference(target));
    }

    /** The tables of earlier iterations that the printed definitions read. */
    Set<ReferenceTarget> pastReads() {
        return pastReads;
    }

    private String definition(String name, String query) {
        String last = iterations.last() == Template.ENDLESS ? "" : String.valueOf(iterations.last());
        String head = name.formatted(timeless ? "" : "[%s:%d...%s]".formatted(iteration, iterations.first(), last));
        return "\n    " + head + " AS (" + (head.length() + query.length() > 110 ? "\n        " : "") + query + ")";
    }

    private boolean hasName(MatrixNode node) {
        return names.containsKey(node)
                || node.operation() instanceof MatrixOperation.Named
                || node.operation() instanceof MatrixOperation.Past;
    }

    private String reference(MatrixNode node) {
        return switch (node.operation()) {
            case MatrixOperation.Named(Slot member, var _) ->
                timelessFamilies.contains(member.family())
                        ? member.family()
                        : pattern(member).formatted(bracket(0));
            case MatrixOperation.Past(var target) -> reference(target);
            default -> names.get(node).formatted(timeless ? "" : bracket(0));
        };
    }

    private String reference(ReferenceTarget target) {
        pastReads.add(target);
        return pattern(target.member())
                .formatted(
                        switch (target) {
                            case ReferenceTarget.Current _ -> bracket(0);
                            case ReferenceTarget.Lagged lagged -> bracket(lagged.lag());
                            case ReferenceTarget.Pinned pinned -> "[" + pinned.iteration() + "]";
                        });
    }

    private String bracket(int lag) {
        return "[" + (timeless ? iterations.first() - lag : lag == 0 ? iteration : iteration + "-" + lag) + "]";
    }

    private static String pattern(Slot member) {
        return member.family() + "%s"
                + member.toString().substring(member.family().length());
    }

    private static String flat(Slot member) {
        return member.family()
                + member.indices().stream()
                        .map(index -> "_" + Math.abs((long) index))
                        .collect(Collectors.joining());
    }

    private static MatrixNode skipComposites(MatrixNode node) {
        return node.operation() instanceof MatrixOperation.Composite(var result, var _) ? skipComposites(result) : node;
    }

    /** The nodes that the query of this one reads as tables. */
    private List<MatrixNode> inputsOf(MatrixNode node) {
        return switch (node.operation()) {
            case MatrixOperation.Reduced reduced when isTotal(reduced) -> inputsOf(reduced.operand());
            case MatrixOperation.Product(var left, var right) -> List.of(factor(left), factor(right));
            case MatrixOperation.Unary _, MatrixOperation.Binary _, MatrixOperation.Power _ -> {
                SequencedMap<MatrixNode, String> aliases = new LinkedHashMap<>();
                formula(node, node, aliases);
                yield List.copyOf(aliases.keySet());
            }
            default ->
                node.operation().operands().stream()
                        .map(JoinPrinter::skipComposites)
                        .toList();
        };
    }

    private String query(MatrixNode node) {
        return switch (node.operation()) {
            case MatrixOperation.Generated(var scale, var draw) -> {
                String shape = (node.rows().length() == Shape.KEY_SPACE
                                ? "key_space"
                                : node.rows().length()) + ", " + node.cols().length();
                String generator = draw.orElse(null) instanceof FromItem.Draw(var distribution, var stream)
                        ? "random_blocks(%s, stream => %s, scale => %s, distribution => '%s')"
                                .formatted(shape, number(stream), number(scale), lowerCase(distribution))
                        : "constant_blocks(%s, %s)".formatted(shape, number(scale));
                yield "SELECT r, c, m FROM TABLE(" + generator + ")";
            }
            case MatrixOperation.Numeric(var value) -> "SELECT 0 AS r, 0 AS c, " + number(value) + " AS m";
            case MatrixOperation.Dropout(var operand, var rate, var stream) ->
                "SELECT r, c, dropout(m, %s, %s) AS m FROM %s".formatted(number(rate), number(stream), table(operand));
            case MatrixOperation.Transposed(var operand) ->
                "SELECT c AS r, r AS c, transpose(m) AS m FROM " + table(operand);
            case MatrixOperation.Reduced reduced
            when isTotal(reduced) ->
                "SELECT sum(total(m)) AS m FROM " + reference(inputsOf(node).getFirst());
            case MatrixOperation.Reduced(var fold, var over, var operand) -> {
                String aggregate = fold == Fold.SUM ? "sum(%s_sums(m))" : "max(%s_maxima(m))";
                yield over == Axis.COLS
                        ? "SELECT r, 0 AS c, %s AS m FROM %s GROUP BY r"
                                .formatted(aggregate.formatted("row"), table(operand))
                        : "SELECT 0 AS r, c, %s AS m FROM %s GROUP BY c"
                                .formatted(aggregate.formatted("col"), table(operand));
            }
            case MatrixOperation.Orthogonalized(var operand, int side) ->
                "orthogonalize(%s, %d)".formatted(table(operand), side);
            // Which blocks a column lies in depends on their shape, so this step too has no join to stand for it.
            case MatrixOperation.Columns(var operand, int offset) -> {
                int count = node.cols().length();
                int more = count - operand.cols().length();
                yield more > 0
                        ? "pad_columns(%s, %d, %d)".formatted(table(operand), -offset, more + offset)
                        : "columns(%s, %d, %d)".formatted(table(operand), offset + 1, count);
            }
            case MatrixOperation.Product(var left, var right) -> product(left, right);
            case MatrixOperation.Unary _, MatrixOperation.Binary _, MatrixOperation.Power _ -> elementwise(node);
            case MatrixOperation.Named _,
                    MatrixOperation.Past _,
                    MatrixOperation.Given _,
                    MatrixOperation.Composite _ ->
                throw new IllegalStateException("this has no query of its own: " + node.operation());
        };
    }

    /** Whether it is the second of the two sums that {@link MatrixAlgebra#total} makes. */
    private static boolean isTotal(MatrixOperation.Reduced reduced) {
        return reduced.fold() == Fold.SUM
                && reduced.over() == Axis.ROWS
                && reduced.operand().operation() instanceof MatrixOperation.Reduced(var fold, var over, var operand)
                && fold == Fold.SUM
                && over == Axis.COLS
                && !operand.value().transposed();
    }

    private String table(MatrixNode node) {
        return reference(skipComposites(node));
    }

    /**
     * The table that an operand of a product reads. A transposition is skipped, since it is printed inside {@code
     * matmul}.
     */
    private static MatrixNode factor(MatrixNode operand) {
        return skipComposites(operand.operation() instanceof MatrixOperation.Transposed(var inner) ? inner : operand);
    }

    private String product(MatrixNode left, MatrixNode right) {
        boolean flipLeft = left.operation() instanceof MatrixOperation.Transposed;
        boolean flipRight = right.operation() instanceof MatrixOperation.Transposed;
        String rows = flipLeft ? "a.c" : "a.r";
        String cols = flipRight ? "b.r" : "b.c";
        return "SELECT %s AS r, %s AS c, sum(matmul(%s, %s)) AS m\n        FROM %s a JOIN %s b ON %s = %s GROUP BY %s, %s"
                .formatted(
                        rows,
                        cols,
                        flipLeft ? "transpose(a.m)" : "a.m",
                        flipRight ? "transpose(b.m)" : "b.m",
                        reference(factor(left)),
                        reference(factor(right)),
                        flipLeft ? "a.r" : "a.c",
                        flipRight ? "b.c" : "b.r",
                        rows,
                        cols);
    }

    /**
     * Prints an element-wise node. Each table is joined on the axes along which it is not repeated, to the first table
     * that has that axis.
     */
    private String elementwise(MatrixNode node) {
        SequencedMap<MatrixNode, String> aliases = new LinkedHashMap<>();
        String formula = formula(node, node, aliases);
        Map<String, String> keys = new HashMap<>();
        StringBuilder from = new StringBuilder();
        aliases.forEach((input, alias) -> {
            List<String> conditions = new ArrayList<>();
            for (String axis : List.of("r", "c")) {
                String key = alias + "." + axis;
                boolean repeated = (axis.equals("r") ? input.rows() : input.cols()).equals(Extent.SINGLE);
                if (!repeated && keys.putIfAbsent(axis, key) != null) {
                    conditions.add(key + " = " + keys.get(axis));
                }
            }
            from.append(from.isEmpty() ? " FROM " : conditions.isEmpty() ? " CROSS JOIN " : " JOIN ")
                    .append(reference(input) + " " + alias)
                    .append(conditions.isEmpty() ? "" : " ON " + String.join(" AND ", conditions));
        });
        return "SELECT %s, %s, %s AS m%s"
                .formatted(
                        keys.getOrDefault("r", "0 AS r"),
                        keys.getOrDefault("c", "0 AS c"),
                        formula,
                        aliases.size() > 1 ? "\n       " + from : from);
    }

    private String formula(MatrixNode term, MatrixNode owner, Map<MatrixNode, String> aliases) {
        if (term.isInputOf(owner)) {
            return aliases.computeIfAbsent(skipComposites(term), _ -> "x" + (aliases.size() + 1)) + ".m";
        }
        Function<MatrixNode, String> plain = operand -> formula(operand, owner, aliases);
        Function<MatrixNode, String> enclosed = operand ->
                isInfix(operand) && !operand.isInputOf(owner) ? "(" + plain.apply(operand) + ")" : plain.apply(operand);
        return switch (term.operation()) {
            case MatrixOperation.Numeric(var value) -> number(value);
            case MatrixOperation.Power(var base, double exponent) ->
                "pow(%s, %s)".formatted(plain.apply(base), number(new IndexExpression.Constant(exponent)));
            case MatrixOperation.Unary(var function, var operand) ->
                (function == UnaryFunction.NEGATE ? "-" : lowerCase(function)) + "(" + plain.apply(operand) + ")";
            case MatrixOperation.Binary(var function, var left, var right) ->
                switch (function) {
                    case ADD -> enclosed.apply(left) + " + " + enclosed.apply(right);
                    case SUBTRACT -> enclosed.apply(left) + " - " + enclosed.apply(right);
                    case MULTIPLY -> enclosed.apply(left) + " * " + enclosed.apply(right);
                    case DIVIDE -> enclosed.apply(left) + " / " + enclosed.apply(right);
                    case GATE -> enclosed.apply(left) + " * step(" + plain.apply(right) + ")";
                    case MAX -> "maximum(%s, %s)".formatted(plain.apply(left), plain.apply(right));
                    case MIN -> "minimum(%s, %s)".formatted(plain.apply(left), plain.apply(right));
                };
            default -> throw new IllegalStateException("this is not element-wise: " + term.operation());
        };
    }

    private static boolean isInfix(MatrixNode node) {
        return node.operation() instanceof MatrixOperation.Binary(var function, var _, var _)
                && function != BinaryFunction.MAX
                && function != BinaryFunction.MIN;
    }

    private String number(IndexExpression number) {
        return number.given(new int[0]).text(iteration);
    }

    private static String lowerCase(Enum<?> name) {
        return name.name().toLowerCase(Locale.ROOT);
    }
}
