package dev.weft.store.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.store.CopyPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TriplePlanTest {
    private static final TriplePlan NONE = new TriplePlan(List.of(), List.of());

    @ParameterizedTest
    @CsvSource({"24,24,1", "24,24,2", "24,12,3", "25,25,5", "100,100,10"})
    void eachNodeIsInThreeTriplesOnAsManyRacksAsThereAreHoweverTheNodesJoined(int nodes, int machines, int racks) {
        List<Member> members = HomeGroupsTest.members(nodes, machines, racks);
        TriplePlan oneByOne = NONE;
        for (int joined = 1; joined <= nodes; joined++) {
            oneByOne = oneByOne.revisedFor(members.subList(0, joined));
        }
        for (TriplePlan plan : List.of(NONE.revisedFor(members), oneByOne)) {
            Triples triples = plan.among(members);
            assertThat(triples.all()).hasSize(nodes).allSatisfy(triple -> {
                assertThat(triple).map(Member::machine).doesNotHaveDuplicates();
                assertThat(triple.stream().map(Member::rack).distinct()).hasSize(Math.min(3, racks));
            });
            for (Member member : members) {
                assertThat(triples.of(member.id())).hasSize(3);
                assertThat(triples.of(member.id()).stream()
                                .flatMap(List::stream)
                                .distinct())
                        .hasSize(7);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"3,3,1", "4,3,1", "5,3,2", "7,3,3", "5,5,2"})
    void unevenMachinesLeaveOutNoNodeAndShareNoTriple(int nodes, int machines, int racks) {
        List<Member> members = HomeGroupsTest.members(nodes, machines, racks);
        Triples triples = NONE.revisedFor(members).among(members);
        assertThat(members).allMatch(member -> !triples.of(member.id()).isEmpty());
        assertThat(triples.all()).allSatisfy(triple -> {
            assertThat(triple).map(Member::machine).hasSize(3).doesNotHaveDuplicates();
            assertThat(triple.stream().map(Member::rack).distinct()).hasSizeGreaterThanOrEqualTo(Math.min(2, racks));
        });
    }

    @Test
    void twoMachinesMakeNoTriple() {
        List<Member> members = HomeGroupsTest.members(6, 2, 1);
        assertThat(NONE.revisedFor(members).among(members).forKey(1, _ -> true)).isEmpty();
    }

    @Test
    void aNodeThatComesGoesOrIsReplacedChangesOnlyThreeTriples() {
        List<Member> members = HomeGroupsTest.members(41, 41, 1);
        TriplePlan before = NONE.revisedFor(members.subList(0, 40));
        for (List<Member> after : List.of(members, members.subList(1, 40), members.subList(1, 41))) {
            assertThat(before.revisedFor(after).among(after).all())
                    .filteredOn(triple -> before.triples().stream()
                            .noneMatch(triple.stream().map(Member::id).toList()::containsAll))
                    .hasSizeBetween(2, 3);
        }
    }

    @Test
    void groupsThatWereRecordedWithoutAPlanStayWhereTheyAre() {
        List<Member> members = HomeGroupsTest.members(12, 12, 1);
        List<Entry> entries = new ArrayList<>();
        members.forEach(member -> entries.add(new Entry(Member.key(member.id()), Json.write(member), 1, List.of())));
        for (int id = 0; id < 4; id++) {
            List<CopyGroup.Holder> holders = List.of(id, id + 4, id + 8).stream()
                    .map(members::get)
                    .map(CopyGroup.Holder::of)
                    .toList();
            String json = "{\"id\":%d,\"copies\":3,\"holders\":%s}".formatted(id, Json.write(holders));
            entries.add(new Entry(CopyGroup.key(id), json, 1, List.of()));
        }
        Snapshot snapshot = Snapshot.EMPTY.advance(1, entries, List.of());
        assertThat(TriplePlan.in(snapshot).triples().stream().map(Set::copyOf))
                .containsAll(snapshot.scan(CopyGroup.PREFIX, CopyGroup.class).stream()
                        .map(group -> Set.copyOf(group.nodes()))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"24,4", "400,10"})
    void noNodeIsDealtTwoBucketsMoreThanItsShare(int nodes, int racks) {
        List<Member> members = HomeGroupsTest.members(nodes, nodes, racks);
        Triples triples = NONE.revisedFor(members).among(members);
        for (int table = -5; table < 5; table++) {
            for (int buckets : new int[] {8, 64, 256, 1024}) {
                Multiset<Member> dealt = HashMultiset.create();
                for (int bucket = 0; bucket < buckets; bucket++) {
                    long key = CopyPlacement.table().inTurn(table, bucket).key().orElseThrow();
                    dealt.addAll(triples.forKey(key, _ -> true).orElseThrow());
                }
                int most = members.stream().mapToInt(dealt::count).max().orElseThrow();
                assertThat(most).isLessThanOrEqualTo(6 * buckets <= nodes ? 1 : Math.ceilDiv(3 * buckets, nodes) + 1);
            }
        }
    }
}
