package dev.weft.store.group;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Says when a drain would cost files a copy that no other machine can take. It is a pure function. */
public final class DrainRule {
    /** Files should have so many copies, and so many machines would be left for them. */
    public record Shortage(int copies, int machinesLeft) {}

    private DrainRule() {}

    /** @param isAlive only machines that are up count as left, since the others may never return */
    public static Optional<Shortage> shortageWithout(Member leaver, Snapshot snapshot, Predicate<String> isAlive) {
        List<String> machinesLeft = Member.allIn(snapshot).stream()
                .filter(member -> member.takesWork() && !member.id().equals(leaver.id()) && isAlive.test(member.id()))
                .map(Member::machine)
                .distinct()
                .toList();
        int copies = snapshot.scan(CopyGroup.PREFIX, CopyGroup.class).stream()
                .mapToInt(CopyGroup::copies)
                .max()
                .orElse(0);
        boolean costsAMachine = leaver.takesWork() && !machinesLeft.contains(leaver.machine());
        return costsAMachine && machinesLeft.size() < copies
                ? Optional.of(new Shortage(copies, machinesLeft.size()))
                : Optional.empty();
    }
}
