package dev.weft.planner.place;

import dev.weft.language.Cancellation;
import dev.weft.planner.layout.Rects;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.planner.layout.Turns;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How the partial sums of a product come together, if they may be added in any order. All of its boxes multiply at once.
 *
 * <p>As a rule they take turns at owning a micro-batch, each in proportion to its terms and its {@linkplain TurnWeights weight}, and the others send their sums straight to the
 * owner. That is one hop with few and large messages, and every node adds and passes on an equal part. If the result is wanted in one
 * place, the box with the last terms owns it all. The sums then reach it through a tree, so that it is no hot node. See
 * journal/sums-in-any-order.md.
 */
public final class SumRoutes {
    private static final int TREE_BRANCHES = 2;

    /** Partial sums that one box hands to another, which adds them to its own. */
    public record Hop(WorkBox from, WorkBox to, Rect rect, Turns turns) {}

    /** The sums that a box finishes. */
    public record End(WorkBox box, Part part) {}

    private final List<WorkBox> boxes;
    private final boolean takeTurns;
    private final List<End> ends;

    SumRoutes(List<WorkBox> boxes, boolean takeTurns, TurnWeights weights) {
        this.boxes = boxes.stream()
                .sorted(Comparator.comparingInt(box -> box.inner().to()))
                .toList();
        this.takeTurns = takeTurns;
        this.ends = takeTurns ? owners(weights) : lastBoxes();
    }

    public List<End> ends() {
        return ends;
    }

    private List<End> lastBoxes() {
        int terms = boxes.getLast().inner().to();
        return boxes.stream()
                .filter(box -> box.inner().to() == terms)
                .map(box -> endOf(box, Turns.ALL))
                .toList();
    }

    /**
     * Deals the turns. Boxes whose results overlap, even through others, form a lane, and must agree on whose terms stand for which
     * micro-batches. In a grid whose borders line up, a lane has one box for each range of terms. Otherwise the least weight among
     * the boxes of a range holds for them all.
     */
    private List<End> owners(TurnWeights weights) {
        List<Rect> lanes = new ArrayList<>();
        boxes.forEach(box -> Rects.merge(lanes, box.result()));
        IdentityHashMap<WorkBox, Turns> turns = new IdentityHashMap<>();
        for (Rect lane : lanes) {
            List<WorkBox> members =
                    boxes.stream().filter(box -> lane.contains(box.result())).toList();
            Map<Integer, Long> weightBefore = new HashMap<>(Map.of(0, 0L));
            long all = 0;
            for (Span terms : Rects.cut(Span.of(members.getLast().inner().to()), members, WorkBox::inner)) {
                int least = TurnWeights.MAX;
                for (WorkBox box : members) {
                    least = box.inner().overlaps(terms) ? Math.min(least, weights.of(box.node())) : least;
                }
                all += (long) least * terms.length();
                weightBefore.put(terms.to(), all);
            }
            for (WorkBox box : members) {
                turns.put(
                        box,
                        Turns.inProportion(
                                weightBefore.getOrDefault(box.inner().from(), 0L),
                                weightBefore.getOrDefault(box.inner().to(), all),
                                all));
            }
        }
        return boxes.stream()
                .map(box -> endOf(box, Objects.requireNonNull(turns.get(box))))
                .filter(end -> end.part().turns().share() > 0)
                .toList();
    }

    private static End endOf(WorkBox box, Turns turns) {
        return new End(box, new Part(box.result(), box.node(), turns));
    }

    /** The hops, with all that arrive at a box before any that carries them on. */
    public List<Hop> hops() {
        return takeTurns ? hopsToOwners() : hopsOfTree();
    }

    private List<Hop> hopsToOwners() {
        List<Hop> hops = new ArrayList<>();
        for (End end : ends()) {
            for (WorkBox from : partners(end.box())) {
                hops.add(hop(from, end.box(), end.part().turns()));
            }
        }
        return hops;
    }

    /** The tree is a heap over the boxes of a sum, counted from its last terms. */
    private List<Hop> hopsOfTree() {
        List<Hop> hops = new ArrayList<>();
        for (WorkBox from : boxes) {
            List<WorkBox> later = partners(from).stream()
                    .filter(box -> box.inner().to() > from.inner().to())
                    .toList();
            List<Integer> heap = later.reversed().stream()
                    .map(box -> box.inner().to())
                    .distinct()
                    .toList();
            for (WorkBox to : later) {
                int parent = heap.get((heap.size() - 1) / TREE_BRANCHES);
                if (to.inner().from() < parent && parent <= to.inner().to()) {
                    hops.add(hop(from, to, Turns.ALL));
                }
            }
        }
        return hops;
    }

    private static Hop hop(WorkBox from, WorkBox to, Turns turns) {
        return new Hop(from, to, from.result().intersect(to.result()), turns);
    }

    /** The boxes that have other terms of any of a box's sums. */
    private List<WorkBox> partners(WorkBox box) {
        Cancellation.pass();
        List<WorkBox> partners = new ArrayList<>();
        for (WorkBox other : boxes) {
            if (other.result().overlaps(box.result()) && !other.inner().equals(box.inner())) {
                partners.add(other);
            }
        }
        return partners;
    }
}
