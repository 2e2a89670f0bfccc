package dev.weft.store.group;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Member;
import dev.weft.store.group.CopyGroup.Holder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RegroupingTest {
    private static final List<Member> NODES = HomeGroupsTest.members(6, 5, 2);

    /**
     * One letter for each node: up, silent, given up, draining, draining by force (f), removed, without room, standing in, or with a disk that has failed (x). Even nodes are on one rack, and node 5 shares
     * the machine of node 0. A holder with a plus is joining, and one with a minus is leaving.
     */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "all is well,                              uuuu,   2, 0 1,     0 1",
        "silence within the grace period,          usuu,   2, 0 1,     0 1",
        "a replacement comes from another rack,    uguu,   2, 0 1,     0 1- 3+",
        "a new disk in the same machine is first,  ruuuuu, 2, 0 1,     0- 1 5+",
        "never two on one machine,                 ugrrru, 2, 0 1,     0 1",
        "a member that returns takes its place,    uuuu,   2, 0 1- 3+, 0 1 3+-",
        "a replacement that fails is replaced,     ugug,   2, 0 1- 3+, 0 1- 3+- 2+",
        "a small group grows,                      uuu,    3, 0 1,     0 1 2+",
        "force may go from three copies to two,    uuf,    3, 0 1 2,   0 1 2-",
        "a drain waits for a spare with room,      uudw,   3, 0 1 2,   0 1 2",
        "and for a spare that is silent,           uuds,   3, 0 1 2,   0 1 2",
        "and turns back if the spare fills up,     uudx,   3, 0 1 2- 3+, 0 1 2 3+-",
        "a forced drain goes before another,       ufd,    3, 0 1 2,   0 1- 2",
        "a drain stands in for a failed disk,      uxdu,   3, 0 1 2,   0 1- 2 3+",
        "force never leaves one copy,              uf,     2, 0 1,     0 1",
        "nobody joins with nobody to copy from,    gguu,   2, 0 1,     0 1",
        "a failed disk is replaced,                uxuu,   2, 0 1,     0 1- 3+",
        "a failed disk stays if there is no other, uux,    3, 0 1 2,   0 1 2",
        "a disk without room is passed over,       uguw,   2, 0 1,     0 1- 2+",
        "force does not wait for a failed disk,    uxfu,   3, 0 1 2,   0 1- 2- 3+",
        "nor for a third holder that is silent,    ugfu,   3, 0 1 2,   0 1- 2- 3+",
        "a group in one rack spreads out,          uuu,    2, 0 2,     0 2- 1+",
        "and keeps the one that does not stand in, iiu,    2, 0 2,     0- 2 1+",
        "a spare does not wait for a failed disk,  uuxrru, 3, 0 1 2 5+, 0 1 2- 5+-",
        "but not to a rack that has no room,       uwu,    2, 0 2,     0 2",
        "and stays if that rack goes away again,   ugu,    2, 0 2- 1+, 0 2 1+-",
    })
    void plans(String story, String states, int copies, String before, String after) {
        List<Member> members = new ArrayList<>();
        for (int index = 0; index < states.length(); index++) {
            if (states.charAt(index) != 'r') {
                members.add(NODES.get(index)
                        .withState(
                                switch (states.charAt(index)) {
                                    case 'd' -> Member.State.DRAINING;
                                    case 'f' -> Member.State.DRAINING_BY_FORCE;
                                    default -> Member.State.ACTIVE;
                                }));
            }
        }
        var group = new CopyGroup(
                1,
                copies,
                Arrays.stream(before.split(" ")).map(RegroupingTest::parse).toList());
        var regrouping = new Regrouping(
                members,
                nodesThatAre("udfwxi", states),
                nodesThatAre("g", states),
                new DisksOf(states),
                List.of(group));

        CopyGroup planned = regrouping.plan(group);
        assertThat(planned.holders().stream().map(RegroupingTest::print).collect(joining(" ")))
                .isEqualTo(after);
        assertThat(regrouping.plan(planned)).isEqualTo(planned);
    }

    /** This happens when the disk of a dead machine is put into a spare slot of another. */
    @Test
    void aNodeThatHasMovedToItsPartnersMachineIsReplaced() {
        var group = new CopyGroup(
                1, 2, List.of(Holder.of(NODES.get(0)), new Holder(NODES.get(5).id(), "elsewhere", false, false)));
        var regrouping =
                new Regrouping(NODES, nodesThatAre("u", "uuuuuu"), Set.of(), new DisksOf("uuuuuu"), List.of(group));

        assertThat(regrouping.plan(group).holders()).map(RegroupingTest::print).containsExactly("0", "5-", "1+");
    }

    private record DisksOf(String states) implements Regrouping.Disks {
        @Override
        public boolean hasRoom(String node, CopyGroup group) {
            return !nodesThatAre("wx", states).contains(node);
        }

        @Override
        public boolean hasFailed(String node, CopyGroup group) {
            return nodesThatAre("x", states).contains(node);
        }

        @Override
        public boolean standsIn(String node) {
            return nodesThatAre("i", states).contains(node);
        }
    }

    private static Set<String> nodesThatAre(String letters, String states) {
        return NODES.subList(0, states.length()).stream()
                .filter(node -> letters.indexOf(states.charAt(NODES.indexOf(node))) >= 0)
                .map(Member::id)
                .collect(toSet());
    }

    private static Holder parse(String text) {
        Member node = NODES.get(text.charAt(0) - '0');
        return new Holder(node.id(), node.machine(), text.contains("+"), text.contains("-"));
    }

    private static String print(Holder holder) {
        return holder.node().substring(3) + (holder.joining() ? "+" : "") + (holder.leaving() ? "-" : "");
    }
}
