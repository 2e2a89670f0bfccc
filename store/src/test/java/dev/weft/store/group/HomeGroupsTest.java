package dev.weft.store.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.store.group.CopyGroup.Holder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HomeGroupsTest {
    @ParameterizedTest(name = "{0} nodes on {1} racks, {2} copies: {3} groups")
    @CsvSource({
        "1,1,3,1",
        "2,1,3,1",
        "3,1,2,3",
        "4,1,3,4",
        "5,1,3,5",
        "8,2,2,4",
        "9,3,3,3",
        "400,10,2,200",
        "400,10,3,136"
    })
    void spreadsTheLoadEvenlyOverFewGroupsThatSpanRacks(int nodes, int racks, int copies, int groups) {
        List<Member> members = members(nodes, nodes, racks);
        List<List<Member>> homes = homes(members, List.of(), copies);

        Multiset<Member> received = HashMultiset.create();
        homes.forEach(received::addAll);
        assertThat(members).allMatch(member -> received.count(member) == Math.min(copies, nodes));
        assertThat(homes.stream().distinct()).hasSize(groups);
        assertThat(homes)
                .allMatch(home -> home.stream().map(Member::rack).distinct().count() >= Math.min(2, racks));
    }

    @Test
    void neverPutsTwoCopiesOnOneMachine() {
        var random = new Random(1);
        for (int trial = 0; trial < 500; trial++) {
            int nodes = 1 + random.nextInt(12);
            int machines = 1 + random.nextInt(nodes);
            List<Member> members = members(nodes, machines, 1 + random.nextInt(3));
            List<List<Member>> homes = homes(members, List.of(), 3);
            for (int index = 0; index < nodes; index++) {
                assertThat(homes.get(index)).contains(members.get(index)).hasSize(Math.min(3, machines));
                assertThat(homes.get(index)).extracting(Member::machine).doesNotHaveDuplicates();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"7,1,2", "7,1,3", "8,1,3", "40,4,2", "41,4,2", "50,5,3", "400,10,2"})
    void writersThatRecordTheirGroupsInAnyOrderMakeFewExtraOnes(int nodes, int racks, int copies) {
        List<Member> members = members(nodes, nodes, racks);
        List<Member> writers = new ArrayList<>(members);
        List<List<Member>> recorded = new ArrayList<>();
        for (int pass = 0; pass < 2; pass++) {
            Collections.shuffle(writers, new Random(pass));
            for (Member writer : writers) {
                List<Member> home = new HomeGroups(members, groups(recorded, copies), copies)
                        .of(writer.id())
                        .orElseThrow();
                if (!recorded.contains(home)) {
                    recorded.add(home);
                }
            }
        }
        assertThat(recorded).hasSizeLessThanOrEqualTo(nodes / copies + 3 * copies);
    }

    @Test
    void aNodeThatIsDownChangesOnlyItsPartnersAndOneOtherGroup() {
        List<Member> members = members(40, 40, 4);
        List<List<Member>> before = homes(members, List.of(), 2);
        List<CopyGroup> recorded = groups(before.stream().distinct().toList(), 2);

        List<List<Member>> after = homes(members.subList(1, 40), recorded, 2);
        assertThat(IntStream.range(1, 40).filter(index -> !after.get(index - 1).equals(before.get(index))))
                .hasSizeBetween(1, 3);
        assertThat(homes(members, recorded, 2)).isEqualTo(before);
    }

    static List<Member> members(int nodes, int machines, int racks) {
        return IntStream.range(0, nodes)
                .mapToObj(index -> new Member(
                        "n%03d".formatted(index),
                        new Address("localhost", 1 + index),
                        "m" + index % machines,
                        "r" + index % machines % racks,
                        false,
                        true,
                        1,
                        1,
                        Member.State.ACTIVE))
                .toList();
    }

    private static List<List<Member>> homes(List<Member> members, List<CopyGroup> existing, int copies) {
        var homes = new HomeGroups(members, existing, copies);
        return members.stream()
                .map(member -> homes.of(member.id()).orElseThrow())
                .toList();
    }

    private static List<CopyGroup> groups(List<List<Member>> homes, int copies) {
        return homes.stream()
                .map(home ->
                        new CopyGroup(0, copies, home.stream().map(Holder::of).toList()))
                .toList();
    }
}
