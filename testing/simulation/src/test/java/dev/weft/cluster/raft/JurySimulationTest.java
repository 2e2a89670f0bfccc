package dev.weft.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.ModelJuror.State;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.jury.Jury.Juror;
import dev.weft.cluster.raft.jury.JuryRound;
import dev.weft.cluster.raft.jury.Onlooker.Oath;
import dev.weft.cluster.rpc.Address;
import dev.weft.simulation.machine.Seeds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The product's {@link Jury} and {@link JuryRound} beside a gateway that is resumed again and again. A round takes no time here. */
final class JurySimulationTest {
    @Test
    void theOnlyGatewayNeverAnswersFromItsPastAndServesWithoutAnyTwoWorkers() {
        assertThat(Seeds.run(Seeds.count(300), seed -> new Schedule(seed, true).run()))
                .containsKey("answered");
    }

    @Test
    void norDoesItBesideThreeOrFourWorkersAndItServesWithoutOneJurorButNotTwo() {
        assertThat(Seeds.run(Seeds.count(300), seed -> new Schedule(seed, true).runAmongFew()))
                .containsKeys(
                        "resumed under 3 seats of 3",
                        "resumed under 3 seats of 4",
                        "resumed under 4 seats of 4",
                        "resumed under 5 seats of 5");
    }

    @Test
    void norFromAnOldDiskBesideTwoWorkersIfItsStartHearsBoth() {
        assertThat(Seeds.run(Seeds.count(300), seed -> new Schedule(seed, true).runBesideTwo(true)))
                .containsKey("resumed under 2 seats of 2");
        assertThatThrownBy(
                        () -> LongStream.range(0, 5000).forEach(seed -> new Schedule(seed, true).runBesideTwo(false)))
                .hasMessageContaining("lacks the confirmed");
    }

    @Test
    void oneOfFourJurorsMayBeResumedWithItButNoneOfThree() {
        assertThat(Seeds.run(Seeds.count(300), seed -> new Schedule(seed, true).runWithAForgetfulJuror(4)))
                .containsKey("resumed under 4 seats of 4");
        assertThatThrownBy(() ->
                        LongStream.range(0, 5000).forEach(seed -> new Schedule(seed, true).runWithAForgetfulJuror(3)))
                .hasMessageContaining("lacks the confirmed");
    }

    @Test
    void failedDisksGiveUpTheirSeatsAndAnEvenJuryStillOutlastsAJurorThatForgets() {
        assertThat(Seeds.run(Seeds.count(300), seed -> new Schedule(seed, true).runWithFailingDisks(true)))
                .containsKeys("a juror forgot", "resumed under 5 seats of 6", "resumed under 3 seats of 4");
        assertThatThrownBy(() ->
                        LongStream.range(0, 5000).forEach(seed -> new Schedule(seed, true).runWithFailingDisks(false)))
                .hasMessageContaining("lacks the confirmed");
        Schedule control = new Schedule(0, true);
        control.failedDisksKeepSeats = true;
        assertThatThrownBy(() -> control.runWithFailingDisks(true)).hasMessageContaining("without a confirmed change");
    }

    @Test
    void aJurorThatIsStillWritingMustNotCount() {
        assertThatThrownBy(() -> LongStream.range(0, 5000).forEach(seed -> new Schedule(seed, false).run()))
                .hasMessageContaining("lacks the confirmed");
    }

    private static final class Schedule {
        private static final int TICKS = 300;

        /** The disks of so many workers may fail or be lost. A jury survives no more. */
        private static final int FRAIL = 2;

        private static final Member GATEWAY =
                new Member("g", new Address("g", 1), "g", "r0", true, true, 1, 1, Member.State.ACTIVE);

        private final Random random;
        private final boolean awaitsSyncs;
        private final List<ModelJuror> workers;
        private final Map<String, Integer> events = new HashMap<>();
        private List<State> history = new ArrayList<>(List.of(State.EMPTY));
        private List<State> snapshot = List.of();
        private State confirmed = State.EMPTY;
        private final Set<ModelJuror> unheard = new HashSet<>();
        private Runnable onResume = () -> {};
        private Predicate<Jury> keeperNames = _ -> true;
        private boolean losesDisks = true;
        private boolean failedDisksKeepSeats;
        private boolean oddSinceTheSnapshot;
        private boolean doubted;
        private long changes;

        Schedule(long seed, boolean awaitsSyncs) {
            this.random = new Random(new SplittableRandom(seed).nextLong());
            this.awaitsSyncs = awaitsSyncs;
            workers = IntStream.range(0, 5 + random.nextInt(4))
                    .mapToObj(number -> new ModelJuror("w" + number))
                    .toList();
            workers.forEach(worker -> worker.rack = "r" + random.nextInt(3));
        }

        Map<String, Integer> run() {
            for (int tick = 0; tick < TICKS; tick++) {
                strike(workers.get(random.nextInt(workers.size())), workers.get(random.nextInt(FRAIL)));
                tick();
            }
            heal();
            serveWithout(List.of(anyOf(workers), anyOf(workers)));
            return events;
        }

        /** Three workers stay, of which one is frail, and two more come and go. */
        Map<String, Integer> runAmongFew() {
            List<ModelJuror> staying = workers.subList(0, 3);
            List<ModelJuror> passing = workers.subList(3, 5);
            workers.subList(3, workers.size()).forEach(worker -> worker.drains = true);
            for (int tick = 0; tick < TICKS; tick++) {
                strike(anyOf(workers.subList(0, 5)), staying.getFirst());
                if (random.nextInt(60) == 0) {
                    anyOf(passing).drains ^= true;
                }
                tick();
            }
            passing.forEach(worker -> worker.drains = true);
            heal();
            serveWithout(List.of(anyOf(staying)));
            heal();
            stopWithoutTwoOf(staying);
            passing.getFirst().drains = false;
            heal();
            serveWithout(List.of(anyOf(workers.subList(0, 4))));
            heal();
            stopWithoutTwoOf(workers.stream()
                    .filter(worker -> confirmed.jury().seats().contains(Juror.of(worker.member())))
                    .toList());
            return events;
        }

        /** Each resume is a start on an old disk, after which the gateway holds a {@code Hearing}. */
        Map<String, Integer> runBesideTwo(boolean hearsBoth) {
            losesDisks = false;
            onResume = () -> unheard.addAll(workers.subList(0, hearsBoth ? 2 : 0));
            return runAmong(workers.subList(0, 2));
        }

        /** The keeper never gets round to shrinking the jury. */
        Map<String, Integer> runWithAForgetfulJuror(int seats) {
            workers.forEach(worker -> worker.rack = GATEWAY.rack());
            keeperNames = jury -> jury.seats().size() == seats;
            onResume = () -> workers.getFirst().goBackTo(snapshot.getLast());
            return runAmong(workers.subList(0, seats));
        }

        /**
         * Among four or six workers, the disks of one or two fail now and then, and the keeper shrinks the jury. Another juror is resumed
         * with the gateway. In the end those disks fail for good, in turn, and then a worker dies.
         *
         * @param evenOnly whether that juror forgets only if every jury since the snapshot was even, as docs/guarantees.md assumes
         */
        Map<String, Integer> runWithFailingDisks(boolean evenOnly) {
            workers.forEach(worker -> worker.rack = GATEWAY.rack());
            List<ModelJuror> few = workers.subList(0, workers.size() < 6 || random.nextBoolean() ? 4 : 6);
            List<ModelJuror> frail = few.subList(1, few.size() / 2);
            workers.forEach(worker -> worker.drains = !few.contains(worker));
            losesDisks = false;
            onResume = () -> {
                if (!evenOnly || !oddSinceTheSnapshot) {
                    few.getFirst().goBackTo(snapshot.getLast());
                    events.merge("a juror forgot", 1, Integer::sum);
                }
            };
            for (int tick = 0; tick < TICKS; tick++) {
                strike(anyOf(few), anyOf(frail));
                tick();
            }
            heal();
            for (ModelJuror worker : frail) {
                worker.diskFails = true;
                awaitService();
            }
            serveWithout(List.of(few.getLast()));
            return events;
        }

        private Map<String, Integer> runAmong(List<ModelJuror> few) {
            workers.forEach(worker -> worker.drains = !few.contains(worker));
            for (int tick = 0; tick < TICKS; tick++) {
                strike(anyOf(few), few.getFirst());
                tick();
            }
            heal();
            serveWithout(List.of(anyOf(few)));
            return events;
        }

        private void stopWithoutTwoOf(List<ModelJuror> seated) {
            seated.subList(0, 2).forEach(worker -> worker.up = false);
            int answers = events.get("answered");
            IntStream.range(0, 20).forEach(_ -> tick());
            assertThat(events).containsEntry("answered", answers);
            seated.getFirst().restart();
            awaitService();
        }

        private ModelJuror anyOf(List<ModelJuror> some) {
            return some.get(random.nextInt(some.size()));
        }

        private void heal() {
            for (ModelJuror worker : workers) {
                worker.restart();
                worker.diskFails = false;
            }
            awaitService();
        }

        private void serveWithout(List<ModelJuror> lost) {
            lost.forEach(worker -> worker.up = false);
            awaitService();
        }

        private void strike(ModelJuror any, ModelJuror frail) {
            switch (random.nextInt(16)) {
                case 0 -> any.up = false;
                case 1, 2 -> any.restart();
                case 3, 4 -> any.syncTicks = random.nextInt(8);
                case 5 -> frail.diskFails = random.nextBoolean();
                case 6 -> {
                    if (losesDisks) {
                        frail.loseDisk();
                    }
                }
                case 7 -> {
                    snapshot = isGuarded() ? List.copyOf(history) : List.of();
                    oddSinceTheSnapshot = Stream.concat(
                                    Stream.of(confirmed, history.getLast()),
                                    history.stream().skip(confirmed.revision()))
                            .map(State::jury)
                            .anyMatch(Schedule::isOdd);
                }
                case 8 -> resume();
                default -> {}
            }
        }

        /** Whether a jury has been seated, and none has been dismissed since the last confirmed change. */
        private boolean isGuarded() {
            return Stream.concat(Stream.of(confirmed), history.stream().skip(confirmed.revision()))
                    .noneMatch(state -> state.jury().seats().isEmpty());
        }

        private void resume() {
            if (!snapshot.isEmpty()) {
                events.merge(
                        "resumed under %d seats of %d"
                                .formatted(
                                        snapshot.getLast().jury().seats().size(),
                                        workers.stream()
                                                .filter(worker -> !worker.drains)
                                                .count()),
                        1,
                        Integer::sum);
                history = new ArrayList<>(snapshot);
                onResume.run();
                for (ModelJuror worker : workers) {
                    worker.restart();
                    worker.up = random.nextInt(3) > 0;
                }
            }
        }

        private void awaitService() {
            IntStream.range(0, 100).forEach(_ -> tick());
            long before = changes;
            for (int tick = 0; confirmed.change() <= before; tick++) {
                assertThat(tick).as("the ticks without a confirmed change").isLessThan(TICKS);
                tick();
            }
        }

        private void tick() {
            workers.forEach(ModelJuror::tick);
            Jury jury = history.getLast().jury();
            if (random.nextInt(4) == 0) {
                commit(jury);
            }
            JuryRound round = summon(jury);
            history.reversed().stream()
                    .limit(20)
                    .filter(state -> unheard.isEmpty() && round.covers(awaitsSyncs ? state.revision() : 0))
                    .findFirst()
                    .ifPresent(this::answer);
            long since = history.reversed().stream()
                    .takeWhile(state -> state.jury().equals(jury))
                    .count();
            if (unheard.isEmpty() && round.covers(history.size() - since)) {
                keep(jury);
            }
            if (doubted) {
                recover();
            }
        }

        private void keep(Jury jury) {
            Jury next = jury.next(
                    Stream.concat(Stream.of(GATEWAY), workers.stream().map(ModelJuror::member))
                            .toList(),
                    workers.stream()
                            .filter(ModelNode::runs)
                            .map(ModelJuror::member)
                            .toList(),
                    this::hasASoundDisk,
                    member -> failedDisksKeepSeats || hasASoundDisk(member));
            if (!next.equals(jury) && keeperNames.test(next) && summon(next).isAnswered()) {
                commit(next);
                events.merge("named a jury", 1, Integer::sum);
            }
        }

        private boolean hasASoundDisk(Member member) {
            return workers.stream().noneMatch(worker -> worker.diskFails && worker.id.equals(member.id()));
        }

        private void commit(Jury jury) {
            history.add(new State(history.size(), ++changes, jury));
            oddSinceTheSnapshot |= isOdd(jury);
        }

        private static boolean isOdd(Jury jury) {
            return jury.seats().size() % 2 == 1;
        }

        /** An objection stops the gateway only after the round, as if it had come last. */
        private JuryRound summon(Jury jury) {
            Map<Juror, Oath> oaths = new HashMap<>();
            for (ModelJuror worker : workers) {
                for (Juror juror : jury.all()) {
                    if (worker.up && worker.address.equals(juror.address())) {
                        if (holds(worker.seen)) {
                            unheard.remove(worker);
                            oaths.put(juror, worker.swearTo(history.getLast()));
                        } else {
                            doubted = true;
                        }
                    }
                }
            }
            return new JuryRound(jury, oaths);
        }

        private boolean holds(State state) {
            return state.revision() < history.size()
                    && history.get(state.revision()).change() == state.change();
        }

        private void answer(State state) {
            if (!holds(confirmed)) {
                throw new AssertionError("An answer lacks the confirmed change " + confirmed.change());
            }
            confirmed = history.get(Math.max(confirmed.revision(), state.revision()));
            events.merge("answered", 1, Integer::sum);
        }

        /** In a new lineage, nothing counts that the workers have seen. */
        private void recover() {
            workers.forEach(ModelJuror::loseDisk);
            history = new ArrayList<>(List.of(State.EMPTY));
            snapshot = List.of();
            confirmed = State.EMPTY;
            doubted = false;
            unheard.clear();
            events.merge("recovered", 1, Integer::sum);
        }
    }
}
