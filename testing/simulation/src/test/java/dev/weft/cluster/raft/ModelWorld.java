package dev.weft.cluster.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.rpc.Address;
import dev.weft.simulation.machine.Seeds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The nodes of one schedule, the network between them, and the referee of what they confirm. A tick is about 50 ms. */
final class ModelWorld {
    final Random random;
    final Plant plant;
    final List<ModelGateway> gateways = new ArrayList<>();
    final List<ModelWorker> workers = new ArrayList<>();
    final Map<String, Integer> events = new HashMap<>();
    final Voters voters;

    /** Every entry that any gateway has ever taken for committed. */
    final List<ModelLog.Entry> confirmed = new ArrayList<>();

    /** The pairs of nodes between which nothing passes, although they are on one side. */
    final Set<Set<ModelNode>> cuts = new HashSet<>();

    double lossRate;
    double lateRate;
    double writeRate = 0.1;
    double keeperRate = 0.25;

    /** The panels that the keeper gets round to naming. */
    Predicate<Panel> keeperNames = _ -> true;

    /** Whether the answers that the keeper gets before it names a panel are still true. Safety must not rest on that. */
    boolean keeperKnows;

    /** Whether a leader without a majority steps down. One that was paused answers for a moment before it notices. */
    boolean leadersGiveUp = true;

    long now;

    /** Counts the commits, and whatever else is noted. */
    long news;

    private final PriorityQueue<Message> messages =
            new PriorityQueue<>(comparingLong(Message::due).thenComparingLong(Message::number));
    private long numbers;

    private record Message(long due, long number, ModelNode to, Runnable delivery) {}

    ModelWorld(Random random, Plant plant, int gatewayCount, int workerCount) {
        this.random = random;
        this.plant = plant;
        for (int number = 0; number < gatewayCount; number++) {
            gateways.add(new ModelGateway(this, new Address("g" + number, 1)));
        }
        voters = new Voters(gateways.stream().map(one -> one.address).collect(toSet()), Set.of());
        for (int number = 0; number < workerCount; number++) {
            addWorker();
        }
    }

    void addWorker() {
        workers.add(new ModelWorker("w" + workers.size(), this));
    }

    ModelWorker worker(Panel.Seat seat) {
        return workers.get(Integer.parseInt(seat.id().substring(1)));
    }

    long nextNumber() {
        return ++numbers;
    }

    void tick() {
        now++;
        while (!messages.isEmpty() && messages.peek().due <= now) {
            Message message = messages.remove();
            if (message.to.runs()) {
                message.delivery.run();
            } else if (message.to.up) {
                messages.add(new Message(now + 1 + random.nextInt(5), nextNumber(), message.to, message.delivery));
            }
        }
        gateways.forEach(ModelGateway::tick);
    }

    void runUntil(BooleanSupplier condition) {
        for (long end = now + 10_000; !condition.getAsBoolean(); tick()) {
            checkState(now < end, "The model never gets there");
        }
    }

    /** A call whose handler may give no answer. Either message may be lost or late, and so pass others. */
    <A> void call(ModelNode from, ModelNode to, Supplier<Optional<A>> handler, Consumer<A> onAnswer) {
        send(
                from,
                to,
                now,
                () -> handler.get()
                        .ifPresent(
                                answer -> send(to, from, Math.max(now, to.answersAt), () -> onAnswer.accept(answer))));
    }

    boolean links(ModelNode one, ModelNode other) {
        return one.equals(other) || (one.side == other.side && (cuts.isEmpty() || !cuts.contains(Set.of(one, other))));
    }

    private void send(ModelNode from, ModelNode to, long sentAt, Runnable delivery) {
        if (links(from, to) && random.nextDouble() >= lossRate) {
            int delay = random.nextDouble() < lateRate ? random.nextInt(random.nextBoolean() ? 12 : 150) : 0;
            messages.add(new Message(sentAt + 1 + delay, nextNumber(), to, delivery));
        }
    }

    void committed(ModelGateway gateway, List<ModelLog.Entry> entries, long from) {
        for (int index = (int) from; index < entries.size(); index++) {
            if (index == confirmed.size()) {
                confirmed.add(entries.get(index));
                news += index == entries.size() - 1 ? 1 : 0;
            } else if (confirmed.get(index).change() != entries.get(index).change()) {
                throw new AssertionError("%s has committed %s in the place of the confirmed %s"
                        .formatted(gateway, entries.get(index), confirmed.get(index)));
            }
        }
    }

    void read(ModelGateway gateway, long shown, long confirmedAtStart) {
        if (shown < confirmedAtStart) {
            throw new AssertionError("A read at %s shows entry %d, but %d was confirmed before it began"
                    .formatted(gateway, shown, confirmedAtStart));
        }
        events.merge("read", 1, Integer::sum);
    }

    void note(ModelNode node, String event) {
        events.merge(event, 1, Integer::sum);
        news++;
        if (Seeds.REPLAYING) {
            System.out.printf(
                    "%5d %s: %s  %s%n",
                    now,
                    node,
                    event,
                    gateways.stream().map(ModelGateway::describe).toList());
        }
    }
}
