package dev.weft.language.unroll;

import dev.weft.language.Cancellation;
import dev.weft.language.unroll.MatrixOperation.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The gradients of one loss, by reverse-mode differentiation. They are ordinary nodes, so they are planned like any others and
 * can be differentiated in turn. Only those that are asked for are made, and each only once.
 */
final class BackwardPass {
    private static final Comparator<MatrixNode> IN_ORDER = Comparator.comparingInt(MatrixNode::id);

    private record Use(MatrixNode reader, Rule rule) {}

    private final MatrixAlgebra algebra;
    private final DerivativeRules rules;
    /** For each node that the loss depends on, the latest reader first. That is the order in which their gradients are added. */
    private final Map<MatrixNode, List<Use>> uses = new HashMap<>();

    private final Map<MatrixNode, MatrixNode> gradients = new HashMap<>();

    BackwardPass(MatrixAlgebra algebra, MatrixNode loss) {
        this.algebra = algebra;
        this.rules = new DerivativeRules(algebra);
        gradients.put(loss, algebra.number(1));
        uses.put(loss, List.of());
        NavigableSet<MatrixNode> unvisited = new TreeSet<>(IN_ORDER);
        unvisited.add(loss);
        while (!unvisited.isEmpty()) {
            Cancellation.pass();
            MatrixNode reader = unvisited.removeLast();
            for (Rule rule : rules.of(reader)) {
                uses.computeIfAbsent(rule.operand(), _ -> new ArrayList<>()).add(new Use(reader, rule));
                unvisited.add(rule.operand());
            }
        }
    }

    /** The number of nodes that the loss depends on. */
    int size() {
        return uses.size();
    }

    /** The gradient of the loss by a node, or nothing if no gradient reaches the node. */
    Optional<MatrixNode> gradientOf(MatrixNode target) {
        if (!uses.containsKey(target)) {
            return Optional.empty();
        }
        NavigableSet<MatrixNode> unvisited = new TreeSet<>(IN_ORDER);
        unvisited.add(target);
        List<MatrixNode> missing = new ArrayList<>();
        while (!unvisited.isEmpty()) {
            MatrixNode node = unvisited.removeFirst();
            if (!gradients.containsKey(node)) {
                missing.add(node);
                uses.get(node).forEach(use -> unvisited.add(use.reader()));
            }
        }
        missing.reversed().forEach(node -> gradients.put(node, sumOverUses(node)));
        return Optional.of(rules.spread(gradients.get(target), target));
    }

    /** The gradients that have been made so far. */
    Map<MatrixNode, MatrixNode> gradients() {
        return gradients;
    }

    private MatrixNode sumOverUses(MatrixNode node) {
        MatrixNode sum = null;
        for (Use use : uses.get(node)) {
            Cancellation.pass();
            MatrixNode part = use.rule().backward().apply(gradients.get(use.reader()));
            sum = rules.small(sum == null ? part : algebra.plus(sum, part));
        }
        return isWorthKeeping(node) && MatrixAlgebra.asNumber(sum).isEmpty() ? algebra.lowered(sum) : sum;
    }

    /**
     * Whether a node's gradient gets an operator, rather than being copied into the formulas that read it. It does if the node
     * has one, or if it passes to two tables. The planner fuses an operator that has only one reader. A composite's rules decide
     * for themselves.
     */
    private static boolean isWorthKeeping(MatrixNode node) {
        return switch (node.operation()) {
            case MatrixOperation.Composite _ -> false;
            case MatrixOperation.Binary(var _, var left, var right)
            when MatrixAlgebra.asNumber(left).isEmpty()
                    && MatrixAlgebra.asNumber(right).isEmpty() -> true;
            default -> !node.isPending();
        };
    }
}
