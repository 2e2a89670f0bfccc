package dev.weft.planner.place;

import dev.weft.language.Cancellation;
import dev.weft.planner.layout.Turns;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** How the partial sums of a product come together, if they may be added in any order. All of its boxes multiply at once. */
public final class SumRoutes {
    private static final String RIVAL = System.getProperty("sums", "rotate");

    /** Partial sums that one box hands to another, which adds them to its own. */
    public record Hop(WorkBox from, WorkBox to, Rect rect, Turns turns) {}

    /** The sums that a box finishes. */
    public record End(WorkBox box, Part part) {}

    private final List<WorkBox> boxes;
    private final int terms;
    private final String rival;

    SumRoutes(List<WorkBox> boxes, boolean takeTurns) {
        this.boxes = boxes.stream()
                .sorted(Comparator.comparingInt(box -> box.inner().to()))
                .toList();
        this.terms = this.boxes.getLast().inner().to();
        this.rival = takeTurns || !RIVAL.equals("rotate") ? RIVAL : "tree";
    }

    public List<End> ends() {
        List<End> ends = new ArrayList<>();
        for (WorkBox box : boxes) {
            Turns turns = Turns.inProportion(box.inner(), terms);
            if (rival.equals("rotate")) {
                if (turns.share() > 0) {
                    ends.add(new End(box, new Part(box.result(), box.node(), turns)));
                }
            } else if (box.inner().to() == terms && rival.equals("scatter")) {
                for (WorkBox owner : partners(box)) {
                    Rect piece = new Rect(
                            box.result().rows(),
                            new Span(
                                    border(box, owner.inner().from()),
                                    border(box, owner.inner().to())));
                    if (piece.elements() > 0 && piece.overlaps(owner.result())) {
                        ends.add(new End(owner, new Part(piece.intersect(owner.result()), owner.node(), Turns.ALL)));
                    }
                }
            } else if (box.inner().to() == terms) {
                ends.add(new End(box, new Part(box.result(), box.node(), Turns.ALL)));
            }
        }
        return ends;
    }

    private int border(WorkBox last, int term) {
        Span cols = last.result().cols();
        return Math.min(
                cols.to(),
                cols.from() + 256 * (int) Math.round((double) term / terms * Math.ceilDiv(cols.length(), 256)));
    }

    /** The hops, with all that arrive at a box before any that carries them on. */
    public List<Hop> hops() {
        List<Hop> hops = new ArrayList<>();
        if (rival.equals("tree") || rival.equals("chain")) {
            for (WorkBox from : boxes) {
                List<WorkBox> partners = partners(from);
                List<Integer> later = partners.stream()
                        .map(box -> box.inner().to())
                        .filter(end -> end > from.inner().to())
                        .distinct()
                        .toList()
                        .reversed();
                if (!later.isEmpty()) {
                    int end = later.get((later.size() - 1) / (rival.equals("tree") ? 2 : 1));
                    for (WorkBox to : partners) {
                        if (to.inner().from() < end && end <= to.inner().to()) {
                            hops.add(new Hop(from, to, from.result().intersect(to.result()), Turns.ALL));
                        }
                    }
                }
            }
            return hops;
        }
        for (End end : ends()) {
            for (WorkBox from : partners(end.box())) {
                if (!from.inner().equals(end.box().inner())
                        && from.result().overlaps(end.part().rect())) {
                    hops.add(new Hop(
                            from,
                            end.box(),
                            from.result().intersect(end.part().rect()),
                            end.part().turns()));
                }
            }
        }
        return hops;
    }

    /** The boxes that have terms for any of a box's sums, itself among them. */
    private List<WorkBox> partners(WorkBox box) {
        Cancellation.pass();
        List<WorkBox> partners = new ArrayList<>();
        for (WorkBox other : boxes) {
            if (other.result().overlaps(box.result())) {
                partners.add(other);
            }
        }
        return partners;
    }
}
