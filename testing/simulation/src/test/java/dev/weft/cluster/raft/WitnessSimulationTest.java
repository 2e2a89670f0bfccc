package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.weft.cluster.raft.WitnessSchedule.Breach;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.rpc.Address;
import dev.weft.knownbugs.KnownBug;
import dev.weft.simulation.machine.Seeds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules for witnesses and for restarts, over a model of Raft. {@link Seeds} says how to run more schedules, or one. */
final class WitnessSimulationTest {
    private static final int SEARCH_MAX = 2000;

    @Test
    void nothingConfirmedIsLostOrForkedOrMissedByARead() {
        int count = Seeds.count(400);
        Map<String, Long> events = Seeds.run(count, seed -> WitnessSchedule.run(seed, Plant.NONE, Breach.NONE));
        if (count >= 400) {
            assertThat(events)
                    .containsKeys(
                            "resumed",
                            "resumed as a leader",
                            "put back to an old disk",
                            "stopped by a witness",
                            "rejoined by witnesses",
                            "cut a twin",
                            "named a panel of 1 and a core");
        }
    }

    @Test
    void oldDisksUnderWitnessesAndAGatewayTogetherLoseNothing() {
        assertThat(Seeds.run(
                        Seeds.count(200),
                        seed -> WitnessSchedule.run(seed, Plant.NONE, Breach.WITNESSES_ARE_PUT_BACK_TOO)))
                .containsKey("read");
        assertThatSomeScheduleFails(
                129, Plant.RESTARTED_WITNESS_VOUCHES, Breach.WITNESSES_ARE_PUT_BACK_TOO, "confirmed");
    }

    @Test
    void underABindingPanelAnyNumberOfGatewaysMayForget() {
        assertThat(Seeds.run(
                        Seeds.count(200),
                        seed -> WitnessSchedule.run(
                                seed, Plant.NONE, Breach.MOST_GATEWAYS_FORGET_UNDER_A_BINDING_PANEL)))
                .containsKey("stopped by a witness");
    }

    @Test
    void besideASixthVoteOneOfFiveGatewaysMayBeResumed() {
        assertThat(Seeds.run(
                        Seeds.count(100),
                        seed -> WitnessSchedule.run(seed, Plant.NONE, Breach.RESUMED_BESIDE_A_SIXTH_VOTE)))
                .containsKeys("resumed", "stopped without four of six");
        assertThatSomeScheduleFails(
                36, Plant.SIXTH_VOTE_ENDS_WITH_ITS_WORKER, Breach.RESUMED_BESIDE_A_SIXTH_VOTE, "confirmed");
        assertThatSomeScheduleFails(
                9484, Plant.VOTES_OF_FORKED_LOGS_COUNT, Breach.RESUMED_BESIDE_A_SIXTH_VOTE, "confirmed");
    }

    @ParameterizedTest
    @CsvSource({"NONE, 400", "MOST_GATEWAYS_FORGET_UNDER_A_BINDING_PANEL, 50", "TWO_RESUMED_BESIDE_A_PAIR, 50"})
    void aCommitFollowsWheneverTheManualPromisesOne(Breach harmless, int count) {
        assertThat(Seeds.run(Seeds.count(count), seed -> WitnessSchedule.runWithOutages(seed, Plant.NONE, harmless)))
                .containsKeys("served as promised", "stopped as the manual allows", "handed the lead over");
    }

    /** Each search begins at a seed that shows it, until the model is changed. */
    @ParameterizedTest
    @CsvSource({
        "LEADER_WITHOUT_WITNESSES_STAYS, 0",
        "KEEPER_NAMES_A_SILENT_PANEL, 432",
        "REJOINS_ONLY_IF_ALL_OF_THE_CORE_ANSWER, 6",
        "RUNNING_MAJORITY_VOUCHES_FOR_NOBODY, 673",
        "CORE_NAMES_NO_WITNESS, 589"
    })
    void theManualsPromiseNeedsEachRule(Plant plant, long firstSeed) {
        assertThatThrownBy(() -> LongStream.range(firstSeed, firstSeed + SEARCH_MAX)
                        .forEach(seed -> WitnessSchedule.runWithOutages(seed, plant, Breach.NONE)))
                .hasMessageContaining("no commit follows");
    }

    @Test
    @KnownBug(value = "some-stops-cannot-be-told-from-a-loss", failsWith = "most of the old panel serve")
    void aPanelThatWasLoggedWithDeadSeatsGivesWay() {
        assertThat(commitsSoon(withALoggedPanelOfDeadSeats(0)))
                .as("most of the old panel serve")
                .isTrue();
    }

    /** The restarted gateway has heard of entries that only one has, which is cut off from the others. */
    @Test
    void aRestartBesideACutOffGatewayWithTheLongestLogElectsAnother() {
        assertThat(commitsAfterARestartBesideACutOffLeader(Plant.NONE)).isTrue();
        assertThat(commitsAfterARestartBesideACutOffLeader(Plant.RESTART_WAITS_FOR_THE_LONGEST_LOG))
                .isFalse();
    }

    private static boolean commitsAfterARestartBesideACutOffLeader(Plant plant) {
        ModelWorld world = new ModelWorld(new Random(0), plant, 3, 3);
        world.runUntil(() -> world.confirmed.size() > 20);
        ModelGateway leader = world.gateways.stream()
                .filter(one -> one.memory.leads)
                .findFirst()
                .orElseThrow();
        ModelGateway restarted = leader.others().getFirst();
        ModelGateway third = leader.others().getLast();
        restarted.up = false;
        world.cuts.add(Set.of(leader, third));
        world.workers.forEach(worker -> world.cuts.add(Set.of(leader, worker)));
        world.writeRate = 1;
        world.runUntil(() -> !leader.memory.leads);
        restarted.memory = restarted.memory.boot();
        restarted.up = true;

        assertThat(new Manual(world, Set.of()).promisesService()).isTrue();
        return commitsSoon(world);
    }

    @Test
    void aRecoveryEndsTheStopUnderAPanelOfDeadSeats() {
        for (long seed = 0; seed < 20; seed++) {
            ModelWorld world = withALoggedPanelOfDeadSeats(seed);
            List<ModelLog.Entry> confirmed = List.copyOf(world.confirmed);
            new ModelOperator(world).recoverUntil(() -> commitsSoon(world));
            assertThat(world.confirmed).startsWith(confirmed.toArray(ModelLog.Entry[]::new));
        }
    }

    private static ModelWorld withALoggedPanelOfDeadSeats(long seed) {
        ModelWorld world = new ModelWorld(new Random(seed), Plant.NONE, 3, 5);
        world.runUntil(() -> world.confirmed.size() > 20);
        world.workers.subList(0, 2).forEach(worker -> worker.up = false);
        world.workers.subList(2, 4).forEach(worker -> worker.unseenUntil = world.now + 100);
        long end = world.now + 200;
        world.runUntil(() -> world.now == end);
        return world;
    }

    private static boolean commitsSoon(ModelWorld world) {
        int confirmed = world.confirmed.size();
        long end = world.now + 2000;
        world.runUntil(() -> world.confirmed.size() > confirmed || world.now == end);
        return world.confirmed.size() > confirmed;
    }

    @Test
    void aFarewellLosesNothingIfOneGatewayKeepsItForOneLife() {
        assertThat(Seeds.run(Seeds.count(200), seed -> WitnessSchedule.run(seed, Plant.NONE, Breach.ORDERLY_STOPS)))
                .containsKey("rejoined by its farewell");
        assertThatSomeScheduleFails(29, Plant.FAREWELL_SERVES_EVERY_LATER_LIFE, Breach.ORDERLY_STOPS, "confirmed");
        assertThatSomeScheduleFails(1555, Plant.FAREWELL_IS_SAID_TO_BOTH, Breach.ORDERLY_STOPS, "confirmed");
    }

    @Test
    void theVouchersPromiseAtARestartIsNeeded() {
        LongStream.range(0, 10).forEach(seed -> restartTwoWhoseAcknowledgementsStillCount(seed, Plant.NONE));
        assertThatThrownBy(() -> LongStream.range(0, 10)
                        .forEach(seed ->
                                restartTwoWhoseAcknowledgementsStillCount(seed, Plant.VOUCHERS_PROMISE_NOTHING)))
                .hasMessageContaining("confirmed");
    }

    /** No search has found this order. Of five gateways, the leader needs only one voucher more, and no witness. */
    private static void restartTwoWhoseAcknowledgementsStillCount(long seed, Plant plant) {
        ModelWorld world = new ModelWorld(new Random(seed), plant, 5, 1);
        ModelGateway leader = world.gateways.get(0);
        List<ModelGateway> restarted = world.gateways.subList(1, 3);
        ModelGateway voucher = world.gateways.get(3);
        ModelGateway fifth = world.gateways.get(4);
        ModelWorker witness = world.workers.getFirst();
        world.runUntil(() -> leader.memory.commit > 10);
        world.keeperRate = 0;
        world.leadersGiveUp = false;
        while (!leader.memory.leads) {
            leader.others().stream().filter(other -> other.memory.leads).forEach(ModelGateway::stepDown);
            long confirmed = world.confirmed.size();
            world.runUntil(() -> leader.memory.commit > confirmed + 2);
        }

        Map<ModelGateway, ModelMemory> oldDisks = Maps.toMap(restarted, one -> one.memory.boot());
        List.of(voucher, fifth, witness).forEach(node -> node.side = 1);
        world.runUntil(() -> restarted.stream()
                .allMatch(one -> leader.memory.synced.get(one.address)
                        > voucher.memory.log.last().index() + 3));
        oldDisks.forEach((gateway, disk) -> {
            gateway.memory = disk;
            gateway.side = 1;
        });
        world.runUntil(() -> restarted.stream().noneMatch(one -> one.memory.gate.isShut()));
        voucher.side = 0;
        long end = world.now + 500;
        world.runUntil(() -> world.now == end);
    }

    /** The control leaves out a rule, or breaks an assumption. */
    @ParameterizedTest
    @CsvSource({
        "MOST_ON_OLD_DISKS_BESIDE_A_PAIR, rejoined after hearing a pair, COLD_START_HEARS_NO_PAIR, MOST_ON_OLD_DISKS_BESIDE_A_PAIR, 33",
        "TWO_RESUMED_BESIDE_A_PAIR, resumed, PAIR_ENDS_WITH_A_WORKER, TWO_RESUMED_BESIDE_A_PAIR, 45",
        "MOST_FORGET_AS_SEATS_ARE_REPLACED, stopped by a newcomer, VACANT_SEATS_TELL_NOTHING, MOST_FORGET_AS_SEATS_ARE_REPLACED, 86",
        "A_WITNESS_OF_AN_EVEN_PANEL_FORGETS_TOO, resumed, NONE, A_WITNESS_OF_AN_ODD_PANEL_FORGETS_TOO, 39"
    })
    void whatEachShapeOutlasts(
            Breach harmless, String event, Plant controlPlant, Breach controlBreach, long firstSeed) {
        assertThat(Seeds.run(Seeds.count(100), seed -> WitnessSchedule.run(seed, Plant.NONE, harmless)))
                .containsKey(event);
        assertThatSomeScheduleFails(firstSeed, controlPlant, controlBreach, "confirmed");
    }

    @Test
    void whatIsConfirmedWhileAllSeatsAreVacantIsNotForgotten() {
        LongStream.range(0, 50).forEach(seed -> resumeAllAfterACommitAtVacantSeats(seed, Plant.NONE));
        assertThatThrownBy(() -> LongStream.range(0, 50)
                        .forEach(seed -> resumeAllAfterACommitAtVacantSeats(seed, Plant.VACANT_SEATS_SAVE_NOTHING)))
                .hasMessageContaining("confirmed");
    }

    /** A search finds this order once in thousands of schedules, so it is written out. */
    private static void resumeAllAfterACommitAtVacantSeats(long seed, Plant plant) {
        ModelWorld world = new ModelWorld(new Random(seed), plant, 3, 3);
        world.runUntil(() -> world.confirmed.size() > 20);
        world.keeperRate = 0;
        world.workers.forEach(ModelWorker::loseDisk);
        world.runUntil(() -> world.confirmed.size() > 25);
        List<ModelMemory> snapshots =
                world.gateways.stream().map(one -> one.memory.copy()).toList();
        int written = snapshots.stream()
                .mapToInt(one -> one.log.entries().size())
                .max()
                .orElseThrow();
        world.runUntil(() -> world.confirmed.size() > written);
        world.gateways.forEach(one -> one.memory = snapshots.get(world.gateways.indexOf(one)));
        long end = world.now + 500;
        world.runUntil(() -> world.now == end);
    }

    /** Witnesses name the end of a false branch that its holders have dropped, which may have been confirmed for all that anyone knows. */
    @ParameterizedTest
    @CsvSource({"4845", "49482", "68574"})
    void aRecoveryEndsTheStopAfterADroppedBranch(long seed) {
        assertThat(WitnessSchedule.run(seed, Plant.NONE, Breach.NONE))
                .containsKeys("stopped after a dropped branch", "recovered");
    }

    @ParameterizedTest
    @CsvSource({"5486", "8705"})
    void aRecoveryEndsTheStopBetweenTwoBranches(long seed) {
        assertThat(WitnessSchedule.run(seed, Plant.NONE, Breach.NONE)).containsKey("recovered");
    }

    @Test
    void aBranchFromWhichHalfOfAnEvenPanelForksGivesWay() {
        assertThat(WitnessSchedule.run(47393, Plant.NONE, Breach.NONE)).doesNotContainKey("needs the operator");
    }

    /** Searches of 70,000 once stopped in these states. A few witnesses had seen more than the rest, or a candidate knew that its branch was committed. */
    @Test
    void twoBranchesNeedNoOperator() {
        ModelWorld world = new ModelWorld(new Random(0), Plant.NONE, 3, 3);
        ModelGateway candidate = world.gateways.getFirst();
        world.runUntil(() -> candidate.memory.commit > 10);
        ModelLog log = candidate.memory.log;
        Quorum quorum = candidate.quorum(Plant.MAJORITY_ELECTS);
        EntryId ours = log.entryAt(8).orElseThrow();
        EntryId twin = new EntryId(ours.position(), ours.nonce() + 1);
        assertThat(quorum.counts(log, 8, twin, Map.of())).isTrue();

        Map<Seat, Witnessed> heard = new HashMap<>();
        heard.put(world.workers.get(0).seat(), new Witnessed(ours.term(), ours));
        heard.put(world.workers.get(1).seat(), Witnessed.NOTHING);
        assertThat(quorum.counts(log, 7, twin, heard)).isFalse();
        heard.put(world.workers.get(2).seat(), Witnessed.NOTHING);
        assertThat(quorum.counts(log, 7, twin, heard)).isTrue();
    }

    @Test
    void racksSlowDisksAndRecoveriesLoseNothingThatARunningGatewayHas() {
        int count = Seeds.count(200);
        Map<String, Long> events = Seeds.run(count, seed -> WitnessSchedule.runInHardship(seed, Plant.NONE));
        if (count >= 200) {
            assertThat(events)
                    .containsKeys("recovered", "lost with its rack", "needs the operator's choice of a branch");
        }
    }

    @Test
    void aSlowWitnessMustReserveTerms() {
        assertThatThrownBy(() -> LongStream.range(0, SEARCH_MAX)
                        .forEach(seed -> WitnessSchedule.runInHardship(seed, Plant.SLOW_WITNESS_RESERVES_NO_TERMS)))
                .hasMessageContaining("beside slow witnesses");
    }

    @Test
    void aRecoveryMustKeepEntriesThatNoGatewayKnowsToBeConfirmed() {
        LongStream.range(0, 20).forEach(seed -> recoverWhileTheOnlyHolderWasNeverTold(seed, Plant.NONE));
        assertThatThrownBy(() -> LongStream.range(0, 20)
                        .forEach(seed ->
                                recoverWhileTheOnlyHolderWasNeverTold(seed, Plant.RECOVERY_KEEPS_ONLY_KNOWN_COMMITS)))
                .hasMessageContaining("in the place of the confirmed");
    }

    /** No search has found this state, so it is written out. Three gateways of five lack changes, and could elect one another. */
    private static void recoverWhileTheOnlyHolderWasNeverTold(long seed, Plant plant) {
        ModelWorld world = new ModelWorld(new Random(seed), plant, 5, 3);
        ModelGateway holder = world.gateways.get(3);
        world.runUntil(() -> holder.memory.commit > 20);
        for (ModelGateway gateway : world.gateways) {
            gateway.side = world.gateways.indexOf(gateway) + 1;
        }
        world.runUntil(() -> world.gateways.stream().noneMatch(one -> one.memory.leads));
        for (ModelGateway gateway : world.gateways) {
            gateway.side = 0;
            gateway.memory.commit = 10;
        }
        holder.others().forEach(other -> other.memory.log.from(11).clear());
        world.gateways.getLast().up = false;

        int confirmed = world.confirmed.size();
        new ModelOperator(world).recover();
        world.runUntil(() -> world.confirmed.size() > confirmed);
    }

    /** Some take thousands of schedules to show. So each search begins at a seed that does, until the model is changed. */
    @ParameterizedTest
    @CsvSource({
        "MAJORITY_COMMITS, 0, confirmed",
        "MAJORITY_ELECTS, 27, confirmed",
        "MAJORITY_READS, 44, A read",
        "READS_AT_THE_LEADERS_COMMIT, 754, A read",
        "ENTRIES_HAVE_NO_NONCE, 39, confirmed",
        "FORKED_CANDIDATE_KEEPS_ITS_LOG, 5583, does not serve",
        "WITNESS_PROMISES_NOTHING, 487, confirmed",
        "WITNESS_TAKES_ANY_ENTRY_OF_ITS_TERM, 3758, confirmed",
        "EMPTY_WITNESS_KEEPS_ITS_SEAT, 303, confirmed",
        "VACANT_SEATS_ARE_SILENT, 9, does not serve",
        "NEW_PANEL_COUNTS_ALONE, 348, confirmed",
        "NEW_PANEL_COUNTS_ONCE_COMMITTED, 1055, confirmed",
        "ANY_MAJORITY_GOES_ON_WITHOUT_A_SINGLE_WITNESS, 1446, confirmed",
        "REJOINS_WITHOUT_HEARING_WITNESSES, 194, confirmed",
        "REJOINS_WITH_A_VOUCHER_OUTSIDE_THE_CORE, 2077, confirmed"
    })
    void eachRuleIsNeeded(Plant plant, long firstSeed, String failure) {
        assertThatSomeScheduleFails(firstSeed, plant, Breach.NONE, failure);
    }

    @Test
    void theWitnessesPromiseAtARestartIsNeeded() {
        restartWhileTheLeaderStillCountsAnAcknowledgement(Plant.NONE);
        assertThatThrownBy(() -> restartWhileTheLeaderStillCountsAnAcknowledgement(Plant.REJOINS_WITHOUT_THEIR_PROMISE))
                .hasMessageContaining("confirmed");
    }

    /** No search has found this order, so it is written out. The leader is outside the core, which can go on without the witness. */
    private static void restartWhileTheLeaderStillCountsAnAcknowledgement(Plant plant) {
        ModelWorld world = new ModelWorld(new Random(0), plant, 3, 1);
        ModelGateway leader = world.gateways.get(0);
        ModelGateway restarted = world.gateways.get(1);
        ModelGateway third = world.gateways.get(2);
        ModelWorker witness = world.workers.getFirst();
        world.runUntil(() -> leader.memory.commit > 5);
        leader.side = 1;
        world.runUntil(
                () -> third.panels().stream().allMatch(panel -> panel.core().contains(third.address)));
        world.keeperRate = 0;
        world.leadersGiveUp = false;
        leader.side = 0;
        while (!leader.memory.leads) {
            leader.others().stream().filter(other -> other.memory.leads).forEach(ModelGateway::stepDown);
            long confirmed = world.confirmed.size();
            world.runUntil(() -> leader.memory.commit > confirmed + 2);
        }

        ModelMemory oldDisk = restarted.memory.boot();
        third.side = 1;
        witness.side = 1;
        world.runUntil(() ->
                restarted.memory.log.last().index() > third.memory.log.last().index() + 3);
        restarted.memory = oldDisk;
        restarted.side = 1;
        world.runUntil(() -> !restarted.memory.gate.isShut());
        witness.side = 0;
        long end = world.now + 500;
        world.runUntil(() -> world.now == end);
    }

    /** Among five gateways, a resumed leader has put a false branch on three. */
    @Test
    void aCandidateFromWhichMostGatewaysForkKeepsWhatAWitnessHasSeen() {
        ModelWorld world = new ModelWorld(new Random(0), Plant.NONE, 5, 3);
        ModelGateway candidate = world.gateways.getFirst();
        world.runUntil(() -> candidate.memory.commit > 10);
        ModelLog log = candidate.memory.log;
        Quorum quorum = candidate.quorum(Plant.MAJORITY_ELECTS);
        Set<Address> forked =
                world.gateways.stream().skip(2).map(one -> one.address).collect(toSet());
        Map<Seat, Witnessed> heard = new HashMap<>();
        heard.put(world.workers.get(0).seat(), Witnessed.NOTHING);
        heard.put(world.workers.get(1).seat(), Witnessed.NOTHING);
        assertThat(quorum.disownedAfter(log, 5, forked, heard)).isEmpty();

        heard.put(world.workers.get(2).seat(), new Witnessed(1, log.entryAt(8).orElseThrow()));
        assertThat(quorum.disownedAfter(log, 5, forked, heard)).hasValue(8);
    }

    /** These are the assumptions in docs/guarantees.md. */
    @ParameterizedTest
    @CsvSource({"RESUMED_WITHOUT_A_BINDING_PANEL, 1473", "MOST_GATEWAYS_FORGET, 6"})
    void eachAssumptionIsNeeded(Breach breach, long firstSeed) {
        assertThatSomeScheduleFails(firstSeed, Plant.NONE, breach, "confirmed");
    }

    private static void assertThatSomeScheduleFails(long firstSeed, Plant plant, Breach breach, String failure) {
        assertThat(LongStream.range(firstSeed, firstSeed + SEARCH_MAX)
                        .filter(seed -> outcomeOf(seed, plant, breach).contains(failure))
                        .boxed()
                        .findFirst())
                .hasValueSatisfying(seed -> assertThat(outcomeOf(seed, Plant.NONE, Breach.NONE))
                        .as("seed %d under all the rules", seed)
                        .isEmpty());
    }

    /** The referee's complaint, or nothing. */
    private static String outcomeOf(long seed, Plant plant, Breach breach) {
        try {
            WitnessSchedule.run(seed, plant, breach);
            return "";
        } catch (AssertionError complaint) {
            return complaint.getMessage();
        }
    }
}
