package dev.weft.bench.analysts;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The clients, and the schedule on which they ask. It is an open loop: nobody waits for an earlier answer. */
public final class Crowd implements AutoCloseable {
    private static final int BURST_CLIENTS = 100;
    private static final int BURST_EVERY_SECONDS = 120;

    private final ExecutorService threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final List<Client> analysts;
    private final Client writer;
    private final Tables tables;
    private final Function<RandomGenerator, Question> model;
    private final Random random;

    /** What the crowd asks of its tables, and adds to them. */
    public interface Tables {
        Question lookup(RandomGenerator random);

        Question hottestLookup();

        Question scan(RandomGenerator random);

        Question append();
    }

    /** A question that has been sent. */
    public record Asked(Question question, long dueNanos, CompletableFuture<Outcome> outcome) {}

    /** The question is made when it is due, since what it must show depends on what has been acknowledged by then. */
    private record Arrival(double second, Client client, Supplier<Question> question) {}

    Crowd(List<URI> gateways, int clients, Shop shop, ModelQuestions model, long seed) {
        this((user, index) -> new Client(user, gateways, index), clients, shop, model::next, seed);
    }

    /** @param connect makes the client with a name and a number */
    public Crowd(
            BiFunction<String, Integer, Client> connect,
            int clients,
            Tables tables,
            Function<RandomGenerator, Question> model,
            long seed) {
        this.tables = tables;
        this.model = model;
        this.random = new Random(seed);
        this.writer = connect.apply("writer", 0);
        this.analysts = IntStream.range(0, clients)
                .mapToObj(index -> connect.apply("analyst" + index, index))
                .toList();
        analysts.parallelStream().forEach(client -> client.rows("SELECT 1"));
    }

    Report run(double perSecond, int seconds, boolean bursts) {
        List<Asked> asked = new ArrayList<>();
        ask(perSecond, seconds, bursts, () -> false, asked::add);
        return new Report(asked.stream().map(each -> each.outcome().join()).toList());
    }

    /** Asks until the time is up or the run is over, and returns without waiting for the answers. */
    public void ask(double perSecond, int seconds, boolean bursts, BooleanSupplier isOver, Consumer<Asked> listener) {
        List<Arrival> schedule = schedule(perSecond, seconds, bursts);
        long start = System.nanoTime();
        for (Arrival arrival : schedule) {
            long due = start + (long) (arrival.second() * 1e9);
            while (System.nanoTime() < due) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
            if (isOver.getAsBoolean()) {
                return;
            }
            Question question = arrival.question().get();
            listener.accept(new Asked(
                    question,
                    due,
                    CompletableFuture.supplyAsync(() -> arrival.client().ask(question, due), threads)));
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        analysts.forEach(Client::close);
        writer.close();
    }

    private List<Arrival> schedule(double perSecond, int seconds, boolean bursts) {
        List<Arrival> arrivals = new ArrayList<>();
        for (double at = 0; at < seconds; at += random.nextExponential() / perSecond) {
            arrivals.add(new Arrival(at, analysts.get(random.nextInt(analysts.size())), this::anyQuestion));
        }
        for (int at = 0; at < seconds; at++) {
            arrivals.add(new Arrival(at, writer, tables::append));
        }
        for (int at = Math.min(seconds, BURST_EVERY_SECONDS) / 2; bursts && at < seconds; at += BURST_EVERY_SECONDS) {
            List<Client> shuffled = new ArrayList<>(analysts);
            Collections.shuffle(shuffled, random);
            for (Client client : shuffled.subList(0, Math.min(BURST_CLIENTS, shuffled.size()))) {
                arrivals.add(new Arrival(at, client, tables::hottestLookup));
            }
        }
        arrivals.sort(Comparator.comparingDouble(Arrival::second));
        return arrivals;
    }

    private Question anyQuestion() {
        int percent = random.nextInt(100);
        return percent < 80 ? tables.lookup(random) : percent < 95 ? tables.scan(random) : model.apply(random);
    }
}
