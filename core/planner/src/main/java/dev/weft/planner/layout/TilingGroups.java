package dev.weft.planner.layout;

import dev.weft.language.Operator;
import dev.weft.language.Slot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Groups the matrices that meet element by element, such as a weight, its gradient, its moments and its next version,
 * by union-find. All matrices of a group are tiled alike, which is why a gradient never leaves its node.
 */
public final class TilingGroups {
    private final int[] parents;

    /** @param writes which operator fills which slot; all versions of a slot are in one group */
    public TilingGroups(List<Operator> operators, Iterable<Map.Entry<Slot, Integer>> writes) {
        parents = IntStream.range(0, operators.size()).toArray();
        Map<Slot, Integer> versions = new HashMap<>();
        for (int id = 0; id < operators.size(); id++) {
            switch (operators.get(id)) {
                case Operator.Read read -> versions.put(read.slot(), id);
                case Operator.Apply apply -> {
                    for (int input : apply.inputs()) {
                        joinIfAlike(operators, id, input);
                    }
                }
                case Operator.Orthogonalize tiles -> joinIfAlike(operators, id, tiles.input());
                case Operator.Batch _,
                        Operator.Lookup _,
                        Operator.Columns _,
                        Operator.Product _,
                        Operator.Reduce _,
                        Operator.Transpose _ -> {}
            }
        }
        for (Map.Entry<Slot, Integer> write : writes) {
            Integer earlier = versions.putIfAbsent(write.getKey(), write.getValue());
            if (earlier != null) {
                joinIfAlike(operators, earlier, write.getValue());
            }
        }
    }

    /** The one operator that stands for this operator's whole group. */
    public int head(int operator) {
        int head = operator;
        while (parents[head] != head) {
            parents[head] = parents[parents[head]];
            head = parents[head];
        }
        return head;
    }

    private void joinIfAlike(List<Operator> operators, int one, int other) {
        var shape = operators.get(one).shape();
        if (!shape.batched() && shape.equals(operators.get(other).shape())) {
            int first = head(one);
            int second = head(other);
            parents[Math.max(first, second)] = Math.min(first, second);
        }
    }
}
