package dev.weft.planner.place;

import dev.weft.language.Cancellation;
import dev.weft.planner.layout.Turns;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How the partial sums of a product come together, if they may be added in any order. All of its boxes multiply at once.
 *
 * <p>As a rule they take turns at owning a micro-batch, each in proportion to its terms, and the others send their sums straight to the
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

    SumRoutes(List<WorkBox> boxes, boolean takeTurns) {
        this.boxes = boxes.stream()
                .sorted(Comparator.comparingInt(box -> box.inner().to()))
                .toList();
        this.takeTurns = takeTurns;
    }

    public List<End> ends() {
        int terms = boxes.getLast().inner().to();
        List<End> ends = new ArrayList<>();
        for (WorkBox box : boxes) {
            Turns turns = takeTurns ? Turns.inProportion(box.inner(), terms) : Turns.ALL;
            if (takeTurns ? turns.share() > 0 : box.inner().to() == terms) {
                ends.add(new End(box, new Part(box.result(), box.node(), turns)));
            }
        }
        return ends;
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
