package dev.weft.training.job.control;

import static dev.weft.training.job.control.JobGoal.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.health.Ailment;
import dev.weft.knownbugs.KnownBug;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are simulated. */
final class JobStateMachineTest {
    private static final JobGoal ENDLESS = new JobGoal(Long.MAX_VALUE / 4, NONE, 0);

    @ParameterizedTest
    @ValueSource(longs = {2, 100, 10_000})
    void theNodesNeverWaitForAGrantOnceUnderWay(long iterationMillis) {
        World world = new World(3, ENDLESS);
        world.iterationMillis = iterationMillis;
        world.runUntil(() -> world.iteration > 20);
        long atFirst = world.millisWithoutGrant;
        world.runFor(100_000);
        assertThat(world.millisWithoutGrant).isEqualTo(atFirst);
    }

    /** Each loss here equals its iteration, and the node that computes it reports before the others. */
    @Test
    void theStatusShowsTheLossOfTheIterationThatItNames() {
        World world = new World(3, ENDLESS);
        world.runUntil(() -> world.iteration > 2);
        world.afterEachEvent = () -> assertThat(world.status().loss())
                .hasValue((double) world.status().iteration().orElseThrow());
        world.runUntil(() -> world.commits.size() > 3);
    }

    /** A spool lasts 200 seconds here, so asking for the next halfway through would be too late. */
    @Test
    void aSlowScanIsBegunInTime() {
        World world = new World(3, ENDLESS);
        world.iterationMillis = 2;
        world.scanMillis = 150_000;
        world.runUntil(() -> world.iteration > 20);
        long atFirst = world.millisWithoutGrant;
        world.runFor(700_000);
        assertThat(world.millisWithoutGrant).isEqualTo(atFirst);
    }

    @Test
    void anIterationThatIsFarSlowerThanPlannedIsNotBegunAgainWhileItsNodesCompute() {
        World world = new World(3, new JobGoal(2, NONE, 0));
        world.initializationMillis = 600_000;
        world.runToTheEnd();
        assertThat(world.committed()).isEqualTo(2);
        assertThat(world.attempt).isOne();
    }

    @Test
    @KnownBug(value = "each-new-leader-begins-a-slow-iteration-again", failsWith = "the commits in six terms")
    void aSlowIterationOutlastsChangesOfLeader() {
        World world = new World(3, ENDLESS);
        world.initializationMillis = 55_000;
        for (int term = 0; term < 6; term++) {
            world.runFor(40_000);
            world.changeLeader(ENDLESS);
        }
        assertThat(world.commits).as("the commits in six terms").isNotEmpty();
    }

    @Test
    void aSlowIterationIsGivenUpAMinuteAfterItsLastArithmetic() {
        World world = new World(3, ENDLESS);
        world.initializationMillis = 40 * 60_000;
        world.runFor(300_000);
        world.reportsArithmetic = false;
        world.runFor(59_000);
        assertThat(world.attempt).isOne();
        world.runFor(10_000);
        assertThat(world.attempt).isEqualTo(2);
    }

    @Test
    void commitsTakeAboutThreePercentOfTheTime() {
        assertThat(gapsBetweenCommits(300, 100)).allMatch(gap -> gap > 9_000 && gap < 11_000);
    }

    @Test
    void costlyCommitsStillComeOnceAMinute() {
        assertThat(gapsBetweenCommits(10_000, 7_000)).allMatch(gap -> gap > 45_000 && gap <= 60_000);
    }

    @Test
    void commitsComeMoreOftenAfterFailuresAndLessOftenOnceThoseStop() {
        World world = new World(3, ENDLESS);
        world.commitMillis = 2_000;
        world.iterationMillis = 1_000;
        world.runFor(300_000);
        assertThat(lastGap(world)).isGreaterThan(55_000);

        world.breakLink(world.alive.getFirst(), world.alive.getLast());
        world.runFor(120_000);
        assertThat(lastGap(world)).isBetween(15_000L, 25_000L);

        world.runFor(3_000_000);
        assertThat(lastGap(world)).isGreaterThan(55_000);
    }

    private static long lastGap(World world) {
        return world.commits.getLast().at()
                - world.commits.get(world.commits.size() - 2).at();
    }

    @ParameterizedTest(name = "{1} ms of silence with {0} ms unsaved")
    @CsvSource({"50000, 9000, 1", "20000, 9000, 2", "1000, 2000, 2"})
    void aPausedNodeIsWaitedForWhileThatIsCheaperThanANewAttempt(long unsavedMillis, long pauseMillis, long attempt) {
        World world = new World(3, ENDLESS);
        world.commitMillis = 2_000;
        world.iterationMillis = 1_000;
        world.runUntil(() -> world.commits.size() == 3);
        world.runFor(unsavedMillis);

        NodeProcessId paused = world.alive.removeLast();
        world.runFor(pauseMillis);
        world.alive.add(paused);

        assertThat(world.attempt).isEqualTo(attempt);
    }

    private static List<Long> gapsBetweenCommits(long commitMillis, long iterationMillis) {
        World world = new World(2, ENDLESS);
        world.commitMillis = commitMillis;
        world.iterationMillis = iterationMillis;
        world.runUntil(() -> world.commits.size() == 8);
        return IntStream.range(2, 8)
                .mapToObj(index -> world.commits.get(index).at()
                        - world.commits.get(index - 1).at())
                .toList();
    }

    @Test
    void aLargeModelHasTwoUncommittedVersionsAtMost() {
        World world = new World(2, new JobGoal(50, NONE, 5));
        world.bytesPerNode = 1L << 30;
        world.commitMillis = 1_000;
        world.runUntil(() -> world.iteration >= world.committed() + 15 || world.end.isPresent());
        assertThat(world.committed()).isEqualTo(50);
    }

    @Test
    void aNewNodeIsNotTakenInUntilItsKernelsAreCompiled() {
        World world = new World(2, ENDLESS);
        world.runFor(5_000);
        world.alive.add(new NodeProcessId("n2", "first", "node 2"));
        world.ailments.put(world.alive.getLast(), Ailment.STARTING);
        world.runFor(60_000);
        assertThat(world.attempt).isEqualTo(1);

        world.ailments.clear();
        world.runFor(5_000);
        assertThat(world.crew).hasSize(3);
    }

    @Test
    void aNewNodeIsNotTakenInAfterAFaultEitherUntilItsKernelsAreCompiled() {
        World world = new World(3, ENDLESS);
        world.runFor(5_000);
        NodeProcessId starting = new NodeProcessId("n3", "first", "node 3");
        world.alive.add(starting);
        world.ailments.put(starting, Ailment.STARTING);
        world.runFor(5_000);
        world.alive.removeFirst();
        world.runUntil(() -> world.attempt == 2);
        assertThat(world.crew).as("the nodes of the attempt after the fault").doesNotContain(starting);
    }

    /** A save takes two syncs of 20 s. The judge is given 15 s to find that out. */
    @Test
    void aNodeWhoseDiskAloneIsSlowIsLeftOutAsSoonAsAPausedOne() {
        World world = new World(3, ENDLESS);
        world.runUntil(() -> world.commits.size() == 3);
        world.quickSavers.addAll(world.alive.subList(0, 2));
        world.saveMillis = 40_000;
        // A version that was saved before the fault may still be committed.
        world.runFor(1_000);
        long before = world.committed();
        world.runFor(14_000);
        world.ailments.put(world.alive.getLast(), Ailment.SLOW_SYNCS);
        world.runFor(15_000);
        assertThat(world.committed()).as("the version committed within 30 s").isGreaterThan(before);
    }

    @Test
    void aNodeWithABadDiskIsLeftOutForAsLongAsThatLasts() {
        World world = new World(3, ENDLESS);
        world.runFor(5_000);
        world.ailments.put(world.alive.getLast(), Ailment.DISK_FAILING);
        world.breakLink(world.alive.getFirst(), world.alive.getLast());
        world.runFor(600_000);
        assertThat(world.crew).hasSize(2);
        assertThat(world.attempt).isEqualTo(2);

        world.ailments.clear();
        world.runFor(5_000);
        assertThat(world.crew).hasSize(3);
    }

    /** The commit for which it waits takes 35 s. */
    private static World leavingASickNode(JobGoal goal, Ailment ailment) {
        World world = new World(3, goal);
        world.iterationMillis = 1_000;
        world.runUntil(() -> world.commits.size() == 3);
        world.commitMillis = 35_000;
        world.runUntil(() -> world.commits.size() == 5);
        world.ailments.put(world.alive.getLast(), ailment);
        world.runFor(10_000);
        assertThat(world.attempt).isEqualTo(1);
        return world;
    }

    @ParameterizedTest
    @CsvSource({"SLOW_SYNCS, 0", "AWAY, 0", "SLOW_SYNCS, 50", "AWAY, 50"})
    void aJobStaysOnANodeThatRecoversBeforeItIsLeft(Ailment ailment, long commitEvery) {
        World world = leavingASickNode(new JobGoal(1_000, NONE, commitEvery), ailment);
        world.ailments.clear();
        long before = world.iteration;
        world.runFor(20_000);
        assertThat(world.iteration).as("training beside the save").isGreaterThan(before + 15);

        world.runToTheEnd();
        assertThat(world.committed()).isEqualTo(1_000);
        assertThat(world.attempt).isEqualTo(1);
        assertThat(world.layoutsKept).isEqualTo(1);
    }

    @Test
    void aNodeThatFallsSickAgainIsStillLeft() {
        World world = leavingASickNode(ENDLESS, Ailment.SLOW_SYNCS);
        world.ailments.clear();
        world.runFor(200);
        world.ailments.put(world.alive.getLast(), Ailment.SLOW_SYNCS);
        world.runFor(80_000);
        assertThat(world.crew).hasSize(2);
    }

    @Test
    void aRecoveryDoesNotTakeAStopBack() {
        World world = leavingASickNode(ENDLESS, Ailment.SLOW_SYNCS);
        long before = world.iteration;
        world.tell(new DriverEvent.StopRequested());
        world.ailments.clear();
        world.runToTheEnd();
        assertThat(world.iteration).isEqualTo(before);
    }

    @Test
    void aStallThatBeganUnderAnotherDriverLastsUntilTheNextCommit() {
        var machine = new JobStateMachine(ENDLESS, true);
        machine.inheritStall("nothing has been committed");
        World world = new World(2, machine);
        world.commitMillis = 3_000;
        world.runUntil(() -> world.iteration > 0);
        assertThat(world.status().stalledBecause()).contains("Recovering: nothing has been committed");
        assertThat(world.status().samplesPerSecond(100).orElse(0)).isZero();

        world.runFor(10_000);
        assertThat(world.status().stalledBecause()).isEmpty();
        assertThat(world.status().samplesPerSecond(100).orElse(0)).isPositive();
    }

    @Test
    void bansGrowWhileANodeKeepsFailingAndAreForgottenWhenItHasBeenWell() {
        World world = new World(3, ENDLESS);
        world.iterationMillis = 1_000;
        assertThat(List.of(secondsOut(world, 60_000), secondsOut(world, 60_000), secondsOut(world, 2_000_000)))
                .extracting(seconds -> seconds / 5)
                .containsExactly(3L, 6L, 3L);
    }

    private static long secondsOut(World world, long millisWellBefore) {
        world.runFor(millisWellBefore);
        long brokenAt = world.now;
        world.breakLink(world.alive.getFirst(), world.alive.getLast());
        world.runUntil(() -> world.crew.size() == 2);
        world.runUntil(() -> world.crew.size() == 3);
        return (world.now - brokenAt) / 1_000;
    }

    @Test
    void sparesGetFurtherLooksEverMoreRarely() {
        World world = new World(3, ENDLESS);
        world.iterationMillis = 1_000;
        world.spares.add(world.alive.getLast());
        world.runFor(1_200_000);
        assertThat(world.looks.stream().map(at -> at / 60_000))
                .as("minutes")
                .containsExactly(0L, 1L, 2L, 4L, 8L, 13L, 18L);
        assertThat(world.attempt).isEqualTo(1);

        world.spares.clear();
        world.runUntil(() -> world.crew.size() == 3);
        world.looks.clear();
        world.runFor(1_200_000);
        assertThat(world.looks).isEmpty();
    }

    @Test
    void stopCommitsAllThatWasComputed() {
        World world = new World(2, new JobGoal(1_000_000, NONE, 100_000));
        world.runFor(5_000);
        world.tell(new DriverEvent.StopRequested());
        world.runToTheEnd();
        assertThat(world.versions()).containsExactly(0L, world.iteration);
        assertThat(world.now).isLessThan(6_500);
    }

    @Test
    void aTimedJobEndsWithinAnIterationOfItsDeadline() {
        World world = new World(2, new JobGoal(NONE, 100_000, 0));
        world.iterationMillis = 3_000;
        world.runToTheEnd();
        assertThat(world.committed()).isEqualTo(world.iteration);
        assertThat(world.now).isBetween(99_000L, 103_100L);
    }

    @Test
    void aLargeJobWaitsOutAHiccupButNotAnAbsence() {
        World world = new World(3, ENDLESS);
        world.iterationMillis = 15_000;
        world.runFor(20_000);
        NodeProcessId absent = world.alive.removeLast();
        world.runFor(2_500);
        world.alive.add(absent);
        world.runFor(20_000);
        assertThat(world.attempt).isEqualTo(1);

        world.alive.removeLast();
        world.runFor(6_000);
        assertThat(world.attempt).isEqualTo(2);
    }

    @Test
    void aNodeThatLooksAliveButSaysNothingIsLeftOutAndLaterTakenBack() {
        World world = new World(3, ENDLESS);
        world.runFor(2_000);
        world.frozen.add(world.alive.get(1));
        world.runFor(8_000);
        assertThat(world.status().stalledBecause()).isPresent();

        world.runUntil(() -> world.attempt == 2);
        assertThat(world.now).isLessThan(13_000);
        assertThat(world.crew).containsExactly(world.alive.get(0), world.alive.get(2));

        world.frozen.clear();
        world.runUntil(() -> world.crew.isEmpty());
        assertThat(world.committed()).as("a planned change wastes nothing").isEqualTo(world.iteration);
        world.runUntil(() -> world.attempt == 3);
        assertThat(world.crew).hasSize(3);
    }

    @Test
    void aNodeThatReportsButCannotBeCalledIsNamedAndLeftOut() {
        World world = new World(3, ENDLESS);
        world.runFor(2_000);
        NodeProcessId walledOff = world.alive.getLast();
        world.iterationMillis = 1_000_000;
        world.runFor(5_200);
        world.tell(new DriverEvent.CallUnanswered(1, walledOff.id()));
        assertThat(world.status().stalledBecause()).contains("Waiting for node 2 to answer");

        assertThat(world.doubted).containsExactly(walledOff.id());
        world.runFor(5_200);
        // The judge cannot call it either.
        world.alive.remove(walledOff);
        world.runFor(1_000);
        assertThat(world.crew).hasSize(2).doesNotContain(walledOff);
    }

    @Test
    void aNodeThatMissedItsCallsWhileItStoodStillIsNotTakenForCutOff() {
        World world = new World(3, ENDLESS);
        world.commitMillis = 2_000;
        world.iterationMillis = 1_000;
        world.runUntil(() -> world.commits.size() == 3);
        world.runFor(50_000);
        world.frozen.add(world.alive.getLast());
        world.runFor(10_000);
        world.frozen.clear();
        world.runFor(400);
        world.tell(new DriverEvent.CallUnanswered(1, world.alive.getLast().id()));
        world.runFor(1_000);
        assertThat(world.attempt).isEqualTo(1);
    }

    @Test
    void anEarlyIterationThatTakesFarLongerThanPlannedEndsAtLast() {
        World world = new World(3, ENDLESS);
        world.initializationMillis = 40 * 60_000;
        world.reportsArithmetic = false;
        world.runUntil(() -> world.attempt == 6);
        world.runUntil(() -> world.attempt == 7);
        world.runUntil(() -> world.committed() >= 0);
        assertThat(world.attempt).isEqualTo(7);
    }

    @Test
    void aNodeThatBindsTheProgramForLongHasNotFallenSilent() {
        World world = new World(3, ENDLESS);
        NodeProcessId cold = world.alive.getLast();
        world.frozen.add(cold);
        while (world.now < 30_000) {
            world.runFor(2_000);
            world.tell(new DriverEvent.NodeStarting(1, cold.id()));
        }
        assertThat(world.attempt).isEqualTo(1);
    }

    @Test
    void ofAnAvalancheOfBrokenLinksOnlyTheFirstCostsANode() {
        World world = new World(5, ENDLESS);
        world.runFor(1_000);
        List<NodeProcessId> nodes = world.crew;
        world.breakLink(nodes.get(4), nodes.get(0));
        world.breakLink(nodes.get(0), nodes.get(1));
        world.breakLink(nodes.get(1), nodes.get(2));
        world.breakLink(nodes.get(2), nodes.get(1));
        world.runUntil(() -> world.attempt == 2);
        assertThat(world.crew).hasSize(4).doesNotContain(nodes.get(2));
    }

    @ParameterizedTest(name = "the death is known after {0} ms")
    @ValueSource(longs = {100, 1_000})
    void aDeathCostsOneNodeThoughAWitnessReportsLate(long millis) {
        World world = new World(6, ENDLESS);
        world.runFor(1_000);
        List<NodeProcessId> nodes = world.crew;
        world.frozen.addAll(nodes.subList(0, 2));
        world.breakLink(nodes.get(2), nodes.get(1));
        world.breakLink(nodes.get(3), nodes.get(0));
        world.runFor(millis);
        world.alive.removeFirst();
        world.frozen.clear();
        world.runFor(200);

        assertThat(world.crew).isEqualTo(nodes.subList(1, 6));
    }

    @Test
    void whenAllAgentsHaveGivenUpNoNodeIsAccused() {
        World world = new World(3, ENDLESS);
        world.runFor(2_000);
        world.frozen.addAll(world.alive);
        world.runFor(11_000);

        assertThat(world.attempt).isEqualTo(2);
        assertThat(world.accused).isEmpty();
    }

    @Test
    void aNodeThatHasNoRoomForOneJobIsNotTakenFromTheOthers() {
        World world = new World(3, ENDLESS);
        world.runFor(2_000);
        world.tell(new DriverEvent.NodeDroppedOut(1, "n2", "refuses its share of the job"));
        world.runFor(10_000);

        assertThat(world.crew).isEqualTo(world.alive.subList(0, 2));
        assertThat(world.accused).isEmpty();
    }

    @Test
    void aLongFirstIterationIsNoStallWhileTheNodesWork() {
        World world = new World(3, ENDLESS);
        world.initializationMillis = 40_000;
        world.runFor(20_000);
        assertThat(world.status().stalledBecause()).isEmpty();

        world.frozen.add(world.alive.getLast());
        world.runFor(6_000);
        assertThat(world.status().stalledBecause()).isPresent();
    }

    @ParameterizedTest
    @CsvSource({"AWAY, 10", "AWAY, 30000", "SLOW_READS, 10000", "SLOW_LINK, 10", "SLOW_LINK, 4000", "SLOW_LINK, 30000"})
    void aNodeIsLeftAtACommitThatLosesNoIteration(Ailment ailment, long iterationMillis) {
        World world = new World(3, ENDLESS);
        world.iterationMillis = iterationMillis;
        world.commitMillis = 2_000;
        world.runFor(100_000);
        world.ailments.put(world.alive.getLast(), ailment);
        world.runUntil(() -> world.crew.isEmpty());

        assertThat(world.committed()).isEqualTo(world.iteration);
        assertThat(world.now).isLessThan(105_000 + 3 * iterationMillis);
        world.runFor(100);
        assertThat(world.crew).isEqualTo(world.alive.subList(0, 2));
    }

    @ParameterizedTest(name = "after {0} ms")
    @ValueSource(longs = {300, 100_000})
    void aJobRestsAtACommitWhileAHandoverIsNear(long millis) {
        World world = new World(3, ENDLESS);
        world.commitMillis = 2_000;
        world.runFor(millis);
        world.tell(new DriverEvent.Handover(true));
        world.runFor(10_000);
        assertThat(world.crew).isEmpty();
        assertThat(world.committed()).isEqualTo(world.iteration);

        world.tell(new DriverEvent.Handover(false));
        world.runFor(100);
        assertThat(world.crew).hasSize(3);
    }

    @ParameterizedTest(name = "of the leader: {0}")
    @ValueSource(booleans = {true, false})
    void anAnnouncedAbsenceCostsNoIterationHoweverSeldomTheJobCommits(boolean ofLeader) {
        World world = new World(3, new JobGoal(JobGoal.NONE, JobGoal.NONE, 50_000));
        world.runFor(20_000);
        if (ofLeader) {
            world.tell(new DriverEvent.Handover(true));
        } else {
            world.ailments.put(world.alive.getLast(), Ailment.AWAY);
        }
        world.runUntil(() -> world.crew.isEmpty());

        assertThat(world.committed()).isEqualTo(world.iteration);
        assertThat(world.now).isLessThan(25_000);
    }

    @Test
    void noCommitIsWaitedForAtThePaceOfANodeThatKeepsPausing() {
        World world = new World(3, ENDLESS);
        world.iterationMillis = 8_000;
        world.runFor(100_000);
        world.iterationMillis = 32_000;
        world.runFor(10_000);
        world.ailments.put(world.alive.getLast(), Ailment.PAUSES);
        world.runFor(7_000);

        assertThat(world.crew).isEqualTo(world.alive.subList(0, 2));
    }

    @ParameterizedTest(name = "a save of {0} ms")
    @CsvSource({"8000, true", "100000, false"})
    void aSaveOverASlowLinkIsWaitedForWhileThatIsCheaperThanTheUnsavedWork(long saveMillis, boolean kept) {
        World world = new World(3, ENDLESS);
        world.iterationMillis = 500;
        world.commitMillis = 2_000;
        world.runUntil(() -> world.commits.size() == 3);
        world.runFor(30_000);
        world.saveMillis = saveMillis;
        world.saveMovesMillis = saveMillis;
        long onset = world.now;
        world.ailments.put(world.alive.getLast(), Ailment.SLOW_LINK);
        world.runUntil(() -> world.crew.isEmpty());

        assertThat(world.committed() == world.iteration).isEqualTo(kept);
        assertThat(world.now - onset).isLessThan(20_000);
    }

    @Test
    void faultsThatComeFasterThanCommitsDoNotStopAllProgress() {
        World world = new World(2, new JobGoal(20, NONE, 0));
        world.iterationMillis = 1_000;
        world.commitMillis = 2_000;
        world.bytesPerNode = 1L << 30;
        for (int boot = 0; world.end.isEmpty() && boot < 100; boot++) {
            world.runFor(10_000);
            world.alive.set(1, new NodeProcessId("n1", "boot " + boot, "node 1"));
        }
        assertThat(world.committed()).isEqualTo(20);
    }

    /** {@link World} checks on the way that each commit follows its parent and holds each iteration's loss once. */
    @Test
    void afterAnyFaultsEachMultipleAndTheEndAreCommittedOnce() {
        for (long seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int every = 1 + random.nextInt(40);
            World world = new World(4, new JobGoal(301, NONE, every));
            world.iterationMillis = 1 + random.nextInt(100);
            world.commitMillis = 1 + random.nextInt(300);
            for (int fault = 0; fault < 8 && world.end.isEmpty(); fault++) {
                world.runFor(random.nextInt(2_000));
                injure(world, random);
            }
            world.frozen.clear();
            world.runToTheEnd();

            assertThat(world.end).as("seed %d", seed).contains(new DriverCommand.End(Optional.empty()));
            assertThat(world.versions())
                    .as("seed %d", seed)
                    .isEqualTo(LongStream.rangeClosed(0, 301)
                            .filter(version -> version % every == 0 || version == 301)
                            .boxed()
                            .toList());
        }
    }

    private static void injure(World world, Random random) {
        int victim = random.nextInt(world.alive.size());
        NodeProcessId worker = world.alive.get(victim);
        switch (random.nextInt(5)) {
            case 0 -> world.alive.set(victim, new NodeProcessId(worker.id(), "boot at " + world.now, worker.name()));
            case 1 -> world.frozen.add(worker);
            case 2 -> world.loseNextCommitsAnswer = true;
            case 3 -> world.tell(new DriverEvent.LayoutOutdated(world.attempt, "a node is slow", false));
            default -> {
                if (world.crew.contains(worker)) {
                    world.breakLink(world.crew.getLast(), worker);
                }
            }
        }
    }
}
