package dev.weft.cluster.raft.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.raft.rejoin.RejoinRule.Bound;
import dev.weft.cluster.raft.rejoin.RejoinRule.Verdict;
import dev.weft.cluster.raft.rejoin.RejoinRule.Wait;
import dev.weft.cluster.rpc.Address;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RejoinRuleTest {
    private static final Set<Address> FIVE = Set.of(gateway(1), gateway(2), gateway(3), gateway(4), gateway(5));

    private static final Panel.Seat SEAT = new Panel.Seat("w", gateway(9), 1);

    @Test
    void aWorkingMajorityMustIncludeTheLeaderOfItsHighestTerm() {
        ReplicaStatus self = restarted(1, 2, 10);
        assertThat(decide(self, follower(2, 3, 20), follower(3, 3, 20), leader(4, 3, 21)))
                .isEqualTo(new Bound(3, new LogPosition(3, 21), false));
        assertThat(decide(self, follower(2, 3, 20), follower(3, 3, 20), follower(4, 3, 20)))
                .isInstanceOf(Wait.class);
        assertThat(decide(self, follower(2, 4, 20), follower(3, 3, 20), leader(4, 3, 21)))
                .isInstanceOf(Wait.class);
    }

    @Test
    void restartedGatewaysDoNotCountTowardsAWorkingMajority() {
        assertThat(decide(restarted(1, 3, 20), restarted(2, 3, 20), follower(3, 3, 20), leader(4, 3, 20)))
                .isEqualTo(new Wait("no majority of the gateways is working, and there is no answer from g5:80"));
    }

    /** The first gateway may lead, and still count an acknowledgement that the second has forgotten. It needs the third for that. */
    @Test
    void aVoucherCountsOnlyOnceItHasPromised() {
        Panel panel = new Panel(3, Set.of(SEAT), Set.of(gateway(1), gateway(2), gateway(3)));
        ReplicaStatus self = Status.ours(2, 3, 20).under(panel, false);
        Map<Panel.Seat, Answer> heard = Map.of(SEAT, Answer.ofSeat(Witnessed.NOTHING, true));
        List<ReplicaStatus> before = List.of(Status.ours(3, 3, 20).under(panel, true), restarted(4, 3, 10));
        assertThat(RejoinRule.decideByWitnesses(self, before, heard, 0))
                .isEqualTo(new Bound(4, new LogPosition(3, 20), true));
        assertThat(RejoinRule.decideByWitnesses(self, before, heard, 4)).isInstanceOf(Wait.class);

        List<ReplicaStatus> after =
                List.of(new Status(3, "ours", 4, new LogPosition(3, 21)).under(panel, true), restarted(4, 3, 10));
        assertThat(RejoinRule.decideByWitnesses(self, after, heard, 4))
                .isEqualTo(new Bound(4, new LogPosition(3, 21), true));
    }

    @Test
    void aCoreThatNamesOneOfTwoWitnessesIsToldOfOnlyByThatOne() {
        Panel.Seat other = new Panel.Seat("v", gateway(8), 1);
        Panel panel = new Panel(3, Set.of(SEAT, other), Set.of(gateway(1), gateway(2), gateway(3), SEAT.address()));
        ReplicaStatus self = Status.ours(2, 3, 20).under(panel, false);
        List<ReplicaStatus> answers = List.of(Status.ours(3, 3, 20).under(panel, true), restarted(4, 3, 10));
        Answer current = Answer.ofSeat(Witnessed.NOTHING, true);
        assertThat(RejoinRule.decideByWitnesses(self, answers, Map.of(SEAT, current), 0))
                .isInstanceOf(Bound.class);
        assertThat(RejoinRule.decideByWitnesses(self, answers, Map.of(other, current), 0))
                .isInstanceOf(Wait.class);
    }

    @Test
    void aMajorityThatHasKeptRunningVouchesEvenForAnEmptyDisk() {
        Panel pair = new Panel(3, Set.of(SEAT, new Panel.Seat("v", gateway(8), 1)), Set.of());
        List<ReplicaStatus> running = Stream.of(2, 3, 4)
                .map(number -> Status.ours(number, 3, 20).under(pair, true))
                .toList();
        assertThat(RejoinRule.decideByWitnesses(wiped(1), running, Map.of(), 0)).isInstanceOf(Bound.class);
        assertThat(RejoinRule.panelsToHear(wiped(1), with(running.subList(0, 2), restarted(4, 3, 10))))
                .isEmpty();
    }

    @Test
    void anEmptyPanelThatWasNeverCommittedKeepsNoRestartFromTheWitness() {
        Panel panel =
                new Panel(3, Set.of(new Panel.Seat("w", gateway(9), 1)), Set.of(gateway(1), gateway(2), gateway(3)));
        List<Panel> panels = List.of(panel, new Panel(3, Set.of(), Set.of()));
        ReplicaStatus self = Status.ours(2, 3, 20).under(panel, false);
        ReplicaStatus leader =
                Status.ours(1, 3, 21).under(RejoinRule.panelsToShow(panels, 3, new LogPosition(3, 21)), true);
        assertThat(RejoinRule.panelsToHear(self, List.of(leader, follower(3, 3, 20))))
                .as("the panels to hear")
                .contains(panel);
        assertThat(RejoinRule.panelsToHear(
                        Status.ours(2, 3, 21).under(panels, false), List.of(leader, follower(3, 3, 20))))
                .as("if the restarted gateway has the empty panel too")
                .contains(panel);
        assertThat(RejoinRule.panelsToShow(panels, 4, new LogPosition(4, 22)))
                .as("if an earlier leader has named it, and may have committed it")
                .isEqualTo(panels);
        assertThat(RejoinRule.panelsToShow(panels, 3, new LogPosition(4, 22)))
                .as("if a later leader may have committed it")
                .isEqualTo(panels);
    }

    @Test
    void everyoneTogetherKnowsEveryCommit() {
        assertThat(decide(wiped(1), wiped(2), restarted(3, 2, 30), restarted(4, 3, 21), restarted(5, 3, 20)))
                .isEqualTo(new Bound(3, new LogPosition(3, 21), true));
    }

    @Test
    void tooManyEmptyDisksNeedTheOperator() {
        List<ReplicaStatus> others = List.of(wiped(2), wiped(3), restarted(4, 3, 21), restarted(5, 3, 20));
        assertThat(RejoinRule.decide(wiped(1), others, false)).isInstanceOf(Wait.class);
        assertThat(RejoinRule.decide(wiped(1), others, true)).isEqualTo(new Bound(3, new LogPosition(3, 21), true));
    }

    @Test
    void anEmptyDiskThatKnowsATermCountsAsLostOnceAnythingIsCommittedUnlessItWasForced() {
        Status voted = new Status(1, "", 3, LogPosition.NONE);
        ReplicaStatus founder = new Status(4, "", 3, new LogPosition(3, 0)).build();
        ReplicaStatus otherFounder = new Status(5, "", 3, LogPosition.NONE).build();
        assertThat(decide(voted.build(), wiped(2), wiped(3), founder, otherFounder))
                .isInstanceOf(Bound.class);

        ReplicaStatus[] others = {wiped(2), wiped(3), restarted(4, 3, 21), restarted(5, 3, 20)};
        assertThat(decide(voted.build(), others)).isInstanceOf(Wait.class);
        assertThat(decide(voted.forced(), others)).isInstanceOf(Bound.class);
    }

    @Test
    void someLogMustHaveTheLastCommitOfWhichALeaderHasTold() {
        ReplicaStatus[] others = {wiped(2), restarted(3, 3, 10), restarted(4, 3, 10), restarted(5, 3, 21)};
        Status self = Status.ours(1, 3, 15);
        assertThat(decide(self.catchingUpTo(3, 22), others)).isInstanceOf(Wait.class);
        assertThat(decide(self.catchingUpTo(4, 21), others))
                .as("if only the leader's own first entry has gone with its disk")
                .isInstanceOf(Bound.class);

        others[3] = restarted(5, Lineage.after(3, Instant.now()) + 1, 11);
        assertThat(decide(self.catchingUpTo(3, 22), others))
                .as("after a recovery that this gateway has missed")
                .isInstanceOf(Bound.class);
    }

    @Test
    void aCutLogThatIsCatchingUpGivesWayOnlyToAWholeCatalogThatIsNoOlderThanItsStump() {
        List<ReplicaStatus> others = List.of(wiped(2), restarted(3, 3, 10));
        Status self = Status.ours(1, 3, 15);
        assertThat(RejoinRule.decide(self.cutAt(10), others, true)).isInstanceOf(Wait.class);
        assertThat(RejoinRule.decide(self.cutAt(11), others, true)).isEqualTo(new Bound(3, self.last(), true));
    }

    @Test
    void onlyDisksThatNeverBelongedToAClusterFoundOne() {
        assertThat(decide(wiped(1), wiped(2), wiped(3), wiped(4), wiped(5)))
                .isEqualTo(new Bound(0, LogPosition.NONE, true));
        ReplicaStatus lostItsLog = new Status(5, "ours", 0, LogPosition.NONE).build();
        assertThat(decide(wiped(1), wiped(2), wiped(3), wiped(4), lostItsLog)).isInstanceOf(Wait.class);
    }

    @Test
    void aDiskOfAnotherClusterIsNotBelieved() {
        ReplicaStatus stranger = new Status(5, "theirs", 9, new LogPosition(9, 99)).build();
        assertThat(decide(restarted(1, 3, 20), follower(2, 3, 20), follower(3, 3, 20), leader(4, 3, 20), stranger))
                .isEqualTo(new Bound(3, new LogPosition(3, 20), false));
        assertThat(decide(stranger, follower(2, 3, 20), follower(3, 3, 20), leader(4, 3, 20)))
                .isInstanceOf(Wait.class);
    }

    @Test
    void gatewaysThatHaveMovedGoOnUnaskedOnlyIfAllAnswerAndMostHaveTheirDisksAndNoOldOneRuns() {
        Set<Address> moved = Set.of(gateway(6), gateway(7), gateway(8), gateway(9), gateway(10));
        List<ReplicaStatus> most = List.of(restarted(6, 3, 21), restarted(7, 3, 20), wiped(8), wiped(9));
        List<ReplicaStatus> all = with(most, restarted(10, 3, 20));
        assertThat(moved)
                .filteredOn(one -> MoveRule.namesNewVoters(one, moved, all))
                .containsExactly(gateway(6));

        assertThat(MoveRule.mayLoseCommits(moved, all)).isFalse();
        assertThat(MoveRule.mayLoseCommits(moved, with(most, wiped(10)))).isTrue();
        assertThat(List.of(most, with(all, restarted(1, 3, 20))))
                .noneMatch(answers -> MoveRule.namesNewVoters(gateway(6), moved, answers));
        assertThat(all).noneMatch(one -> MoveRule.setsLogAside(one, moved, all));
    }

    /** At their old addresses the same recovery would go on from the newest log. */
    @Test
    void gatewaysThatHaveMovedAreRecoveredAlthoughNoLogHasTheLastCommit() {
        Set<Address> moved = Set.of(gateway(6), gateway(7), gateway(8), gateway(9), gateway(10));
        ReplicaStatus wentBack = Status.ours(7, 3, 10).knowingOfCommit(22);
        List<ReplicaStatus> all = List.of(restarted(6, 3, 21), wentBack, restarted(8, 3, 20), wiped(9), wiped(10));
        assertThat(moved.stream().filter(one -> MoveRule.namesNewVoters(one, moved, all)))
                .as("the gateway that names the new voters")
                .containsExactly(gateway(6));
        assertThat(MoveRule.mayLoseCommits(moved, all)).isTrue();
    }

    private static List<ReplicaStatus> with(List<ReplicaStatus> some, ReplicaStatus another) {
        return Stream.concat(some.stream(), Stream.of(another)).toList();
    }

    @Test
    void theGateVotesOnlyInNewTermsAndAsIfItsLogReachedTheBound() {
        LogPosition behind = new LogPosition(2, 10);
        LogPosition bound = new LogPosition(3, 21);
        VoterGate gate = new VoterGate();
        assertThat(gate.mayVote(9, bound, bound)).isFalse();

        gate.learn(new Bound(3, bound, false));
        assertThat(gate.mayVote(4, bound, behind))
                .as("with a leader to catch up from")
                .isFalse();

        gate.learn(new Bound(4, bound, true));
        assertThat(gate.mayVote(3, bound, behind)).isFalse();
        assertThat(gate.mayVote(4, new LogPosition(3, 20), behind)).isFalse();
        assertThat(gate.mayVote(4, bound, behind)).isTrue();
    }

    @Test
    void aGateThatResumesCanHandItsPromisesOnBeforeAnyoneHasAskedIt() {
        VoterGate gate = new VoterGate();
        gate.resume(3, new LogPosition(3, 21));
        assertThat(gate.reached()).contains(new LogPosition(3, 21));
    }

    private static Verdict decide(ReplicaStatus self, ReplicaStatus... others) {
        return RejoinRule.decide(self, List.of(others), false);
    }

    private static Address gateway(int number) {
        return new Address("g" + number, 80);
    }

    private static ReplicaStatus wiped(int number) {
        return new Status(number, "", 0, LogPosition.NONE).build();
    }

    private static ReplicaStatus restarted(int number, long term, long index) {
        return Status.ours(number, term, index).build();
    }

    private static ReplicaStatus follower(int number, long term, long index) {
        return Status.ours(number, term, index).caughtUp(false);
    }

    private static ReplicaStatus leader(int number, long term, long index) {
        return Status.ours(number, term, index).caughtUp(true);
    }

    /** What the cases vary in a {@link ReplicaStatus}. */
    private record Status(int number, String clusterId, long term, LogPosition last) {
        static Status ours(int number, long term, long index) {
            return new Status(number, "ours", term, new LogPosition(term, index));
        }

        ReplicaStatus build() {
            return build(LogPosition.NONE, LogPosition.NONE, last, false, false, false);
        }

        ReplicaStatus catchingUpTo(long leaderTerm, long commitIndex) {
            return build(LogPosition.NONE, new LogPosition(leaderTerm, commitIndex), last, false, false, false);
        }

        ReplicaStatus cutAt(long stump) {
            LogPosition goal = new LogPosition(term, last.index() + 1);
            return build(LogPosition.NONE, goal, new LogPosition(term, stump), false, false, false);
        }

        ReplicaStatus knowingOfCommit(long index) {
            return build(new LogPosition(term, index), LogPosition.NONE, last, false, false, false);
        }

        ReplicaStatus forced() {
            return build(LogPosition.NONE, LogPosition.NONE, last, true, false, false);
        }

        ReplicaStatus caughtUp(boolean leader) {
            return build(LogPosition.NONE, LogPosition.NONE, last, false, true, leader);
        }

        ReplicaStatus under(Panel panel, boolean caughtUp) {
            return under(List.of(panel), caughtUp);
        }

        ReplicaStatus under(List<Panel> panels, boolean caughtUp) {
            LogPosition none = LogPosition.NONE;
            return new ReplicaStatus(
                    gateway(number),
                    clusterId,
                    FIVE,
                    term,
                    last,
                    none,
                    none,
                    last,
                    false,
                    false,
                    false,
                    caughtUp,
                    false,
                    false,
                    panels);
        }

        private ReplicaStatus build(
                LogPosition confirmed,
                LogPosition goal,
                LogPosition stump,
                boolean forced,
                boolean caughtUp,
                boolean leader) {
            return new ReplicaStatus(
                    gateway(number),
                    clusterId,
                    FIVE,
                    term,
                    last,
                    confirmed,
                    goal,
                    stump,
                    false,
                    !stump.equals(last),
                    forced,
                    caughtUp,
                    false,
                    leader,
                    List.of(Panel.NONE));
        }
    }
}
