package dev.weft.faults.nemesis;

import dev.weft.faults.record.Recorder;
import dev.weft.faults.rig.Node;
import dev.weft.faults.rig.Rig;
import dev.weft.faults.workload.Operator;
import dev.weft.harness.Await;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Draws episodes from a seed: one fault, or a storm of several that overlap. After each, the cluster must get well and
 * commit again by itself. No episode destroys more than one disk, which is what two copies are promised to survive.
 */
public final class Nemesis {
    private static final int STORM_FAULTS_MAX = 5;
    private static final int STORM_STAGGER_MILLIS = 3000;
    private static final int EPISODES_PER_BACKUP = 8;

    private final Rig rig;
    private final List<Node> nodes;
    private final Operator operator;
    private final Recorder recorder;
    private final Random random;
    private final List<Kind> lottery;
    private final double stormShare;

    public Nemesis(Rig rig, Operator operator, Recorder recorder, long seed, List<Kind> kinds, double stormShare) {
        this.rig = rig;
        this.nodes = rig.nodes();
        this.operator = operator;
        this.recorder = recorder;
        this.stormShare = stormShare;
        random = new Random(seed);
        lottery = kinds.stream()
                .flatMap(kind -> Collections.nCopies(kind.weight, kind).stream())
                .toList();
    }

    /** Stops after so many faults, or at the first episode's end after the deadline. */
    public void run(int faults, long deadline) throws InterruptedException {
        awaitRecovery();
        if (lottery.stream().anyMatch(kind -> kind.harm.comesFromClients())) {
            operator.createStrangers();
        }
        for (int episode = 0, done = 0; done < faults && recorder.now() < deadline; episode++) {
            if (episode % EPISODES_PER_BACKUP == 0 && lottery.contains(Kind.OLD_DISK)) {
                nodes.forEach(Node::backUp);
            }
            Strike.sleep(random.nextLong(1000));
            List<Strike> strikes =
                    draw(episode, random.nextDouble() < stormShare ? random.nextInt(2, STORM_FAULTS_MAX + 1) : 1);
            Optional<String> leader = operator.leader();
            carryOut(strikes);
            if (strikes.stream().allMatch(strike -> strike.kind().harm.comesFromClients())) {
                requireLeader(leader);
            }
            done += strikes.size();
            awaitRecovery();
        }
    }

    /** Clients alone must never bring about an election. */
    private void requireLeader(Optional<String> before) {
        Optional<String> after = operator.leader();
        if (before.isPresent() && after.isPresent() && !before.equals(after)) {
            recorder.trouble(
                    "The lead went from %s to %s, though only clients misbehaved".formatted(before.get(), after.get()));
        }
    }

    private List<Strike> draw(int episode, int count) {
        String leading = operator.leader().orElse("");
        Node leader = nodes.stream()
                .filter(node -> node.name().equals(leading))
                .findFirst()
                .orElse(nodes.getFirst());
        List<Strike> strikes = new ArrayList<>();
        for (int drawn = 0; drawn < count; drawn++) {
            Kind kind = lottery.get(random.nextInt(lottery.size()));
            var own = new Random(random.nextLong());
            var strike = new Strike(kind, kind.victims.draw(rig, leader, own), nodes, episode + 1, own, recorder);
            if (strikes.stream().noneMatch(strike::clashesWith)) {
                strikes.add(strike);
            }
        }
        return strikes;
    }

    private void carryOut(List<Strike> strikes) throws InterruptedException {
        var stagger = new Random(random.nextLong());
        List<Thread> threads = new ArrayList<>();
        for (Strike strike : strikes) {
            // The next fault comes while this one lasts, or while a killed node is still starting.
            Strike.sleep(threads.isEmpty() ? 0 : stagger.nextLong(STORM_STAGGER_MILLIS));
            threads.add(Thread.ofPlatform()
                    .uncaughtExceptionHandler(
                            (_, failure) -> recorder.trouble("Could not inject " + strike.kind() + ": " + failure))
                    .start(() -> strike.run(rig, operator)));
        }
        for (Thread thread : threads) {
            thread.join();
        }
    }

    private void awaitRecovery() {
        if (recovers()) {
            return;
        }
        recorder.trouble(
                "The cluster was not well and committing " + Await.PATIENCE.toSeconds() + " s after the last fault");
        long now = recorder.now();
        nodes.parallelStream().forEach(node -> node.dumpThreads(now));
        Node.kill(nodes);
        nodes.forEach(Node::start);
        if (!recovers()) {
            throw new IllegalStateException("The cluster did not recover, even after a restart of every node");
        }
    }

    private boolean recovers() {
        long healed = recorder.now();
        while (recorder.now() < healed + Await.PATIENCE.toMillis()) {
            for (Node node : nodes) {
                if (!node.isRunning()) {
                    recorder.trouble(node.name() + " exited by itself");
                    node.start();
                    Strike.sleep(5000);
                }
            }
            if (operator.hasCommittedSince(healed) && operator.isWell()) {
                System.out.printf("%tT  well after %.1f s%n", recorder.now(), (recorder.now() - healed) / 1e3);
                return true;
            }
            Strike.sleep(400);
        }
        return false;
    }
}
