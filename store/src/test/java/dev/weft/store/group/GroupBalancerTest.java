package dev.weft.store.group;

import static dev.weft.store.group.CountedCluster.GB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Member;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GroupBalancerTest {
    /**
     * 40 TB grow by 30 GB a day. Each month a disk is lost, and each quarter every node restarts while all others write. One
     * in a hundred takes so long that its copies are made again. {@code -Dsimulation.seed=S} plays another year.
     */
    @Test
    void aYearOnFourHundredNodesLeavesThemEvenAndInFewTriples() {
        var cluster = loaded(new CountedCluster(400, 10, Long.getLong("simulation.seed", 0)), 100);
        double worstChance = 0;
        double worstFullness = 0;
        for (int month = 1; month <= 12; month++) {
            for (int day = 0; day < 30; day++) {
                cluster.writeEverywhere(30 * GB / 400);
            }
            Member lost = cluster.anyMember();
            long lostBytes = cluster.bytesOn(lost.id());
            cluster.down.add(lost.id());
            Map<String, Long> fetched = cluster.repair();
            assertThat(fetched).hasSizeGreaterThanOrEqualTo(8);
            assertThat(Collections.max(fetched.values())).isLessThan(lostBytes / 4);
            cluster.writeEverywhere(15 * GB / 400);
            worstChance = Math.max(worstChance, cluster.chanceOfLoss(8));
            worstFullness = Math.max(worstFullness, cluster.fullestOverMean());
            cluster.balance();
            cluster.replaceDisk(lost);
            if (month % 3 == 0) {
                restartInTurn(cluster);
                worstChance = Math.max(worstChance, cluster.chanceOfLoss(8));
            }
            cluster.reopenSmallGroups();
            cluster.balance();
            assertThat(cluster.triplesInUse()).isLessThanOrEqualTo(400);
        }
        System.out.printf(
                "%d groups; fullest %.3f times the mean, and %.3f after a repair; eight disks lose files in %.3f%%, at worst %.3f%%; %d GB balanced%n",
                cluster.groupCount(),
                cluster.fullestOverMean(),
                worstFullness,
                100 * cluster.chanceOfLoss(8),
                100 * worstChance,
                cluster.balancedBytes / GB);
        assertThat(Math.max(worstFullness, cluster.fullestOverMean())).isLessThan(1.25);
        assertThat(worstChance).isLessThan(0.003);
        assertThat(cluster.groupCount()).isLessThan(10_000);
    }

    @ParameterizedTest
    @CsvSource({"3,3,1", "3,1,1", "4,4,2", "6,6,3", "24,24,1", "24,24,2", "24,24,4", "24,1,4", "50,50,5"})
    void newNodesGetTheirShareWithoutMuchCopyingInVain(int nodes, int added, int racks) {
        var cluster = loaded(new CountedCluster(nodes, racks, Long.getLong("simulation.seed", 0)), 100);
        long before = cluster.balancedBytes;
        cluster.grow(added);
        cluster.balance();
        long needed = 300 * GB * nodes * added / (nodes + added);
        System.out.printf(
                "%d + %d nodes: fullest %.3f times the mean, for %.2f times the least copying%n",
                nodes, added, cluster.fullestOverMean(), (cluster.balancedBytes - before) / (double) needed);
        assertThat(cluster.fullestOverMean()).isLessThan(1.2);
        assertThat(cluster.triplesInUse()).isLessThanOrEqualTo(nodes + added);
        assertThat(cluster.balancedBytes - before).isLessThan(3 * needed);
    }

    @Test
    void aSmallDiskIsNotFilledToMatchTheLargeOnes() {
        var cluster = loaded(new CountedCluster(12, 1, 0), 100);
        cluster.grow(1);
        String small = cluster.members().stream()
                .map(Member::id)
                .filter(node -> cluster.bytesOn(node) == 0)
                .findAny()
                .orElseThrow();
        cluster.diskBytes.put(small, 100 * GB);
        cluster.balance();
        assertThat(cluster.bytesOn(small)).isBetween(50 * GB, 85 * GB);
        assertThat(cluster.triplesInUse()).isLessThanOrEqualTo(13);
    }

    @ParameterizedTest
    @CsvSource({"6,0", "9,0", "24,0", "6,1", "24,2", "24,24"})
    void aGroupAsLargeAsANodesShareIsNotFoldedOntoANodeThatHasItsShare(int nodes, int added) {
        var cluster = new CountedCluster(nodes, 1, 0);
        cluster.writeOnDisjointTriples(300 * GB);
        cluster.grow(added);
        cluster.balance();
        assertThat(cluster.members())
                .allSatisfy(member -> assertThat(cluster.bytesOn(member.id())).isLessThanOrEqualTo(300 * GB));
    }

    /** The large group is too large to move, so the slope stays. A writer replaces each group that leaves its triple. */
    @Test
    void smallAppendsToAFullTripleAreNotChased() {
        var cluster = new CountedCluster(4, 1, 0);
        cluster.writeByKey(0, GB);
        for (int append = 0; append < 100; append++) {
            cluster.writeByKey(0, 1_000);
            cluster.balance();
        }
        assertThat(cluster.balancedBytes).isZero();
        assertThat(cluster.groupCount()).isEqualTo(2);
    }

    @Test
    void groupsThatHoldMostlyAJobsFilesMoveOnlyOnceThoseAreGone() {
        var cluster = new CountedCluster(4, 1, 0);
        for (int file = 0; file < 10; file++) {
            cluster.writeByKey(0, GB);
        }
        cluster.jobBytesPerGroup = 2 * GB;
        cluster.balance();
        assertThat(cluster.balancedBytes).isZero();

        cluster.jobBytesPerGroup = 0;
        cluster.balance();
        assertThat(cluster.balancedBytes).isPositive();
    }

    private static void restartInTurn(CountedCluster cluster) {
        int restarted = 0;
        for (Member node : cluster.members()) {
            cluster.down.add(node.id());
            cluster.writeEverywhere(30 * GB / 2_880 / 400);
            if (++restarted % 100 == 0) {
                cluster.repair();
            }
            cluster.down.remove(node.id());
        }
    }

    private static CountedCluster loaded(CountedCluster cluster, int gigabytesPerNode) {
        for (int written = 0; written < gigabytesPerNode; written++) {
            cluster.writeEverywhere(GB / 2);
            cluster.writeEverywhere(GB / 2);
            cluster.reopenSmallGroups();
        }
        cluster.balance();
        return cluster;
    }
}
