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
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The clients, and the schedule on which they ask. It is an open loop: nobody waits for an earlier answer. */
final class Crowd implements AutoCloseable {
    private static final int BURST_CLIENTS = 100;
    private static final int BURST_EVERY_SECONDS = 120;

    private final ExecutorService threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final List<Client> analysts;
    private final Client writer;
    private final Shop shop;
    private final ModelQuestions model;
    private final Random random;

    /** The question is made when it is due, since what it must show depends on what has been acknowledged by then. */
    private record Arrival(double second, Client client, Supplier<Question> question) {}

    Crowd(List<URI> gateways, int clients, Shop shop, ModelQuestions model, long seed) {
        this.shop = shop;
        this.model = model;
        this.random = new Random(seed);
        this.writer = new Client("writer", gateways, 0);
        this.analysts = IntStream.range(0, clients)
                .mapToObj(index -> new Client("analyst" + index, gateways, index))
                .toList();
        analysts.parallelStream().forEach(client -> client.rows("SELECT 1"));
    }

    Report run(double perSecond, int seconds, boolean bursts) {
        List<Arrival> schedule = schedule(perSecond, seconds, bursts);
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        long start = System.nanoTime();
        for (Arrival arrival : schedule) {
            long due = start + (long) (arrival.second() * 1e9);
            while (System.nanoTime() < due) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
            Question question = arrival.question().get();
            outcomes.add(CompletableFuture.supplyAsync(() -> arrival.client().ask(question, due), threads));
        }
        return new Report(outcomes.stream().map(CompletableFuture::join).toList());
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
            arrivals.add(new Arrival(at, writer, shop::append));
        }
        for (int at = Math.min(seconds, BURST_EVERY_SECONDS) / 2; bursts && at < seconds; at += BURST_EVERY_SECONDS) {
            List<Client> shuffled = new ArrayList<>(analysts);
            Collections.shuffle(shuffled, random);
            for (Client client : shuffled.subList(0, Math.min(BURST_CLIENTS, shuffled.size()))) {
                arrivals.add(new Arrival(at, client, shop::hottestLookup));
            }
        }
        arrivals.sort(Comparator.comparingDouble(Arrival::second));
        return arrivals;
    }

    private Question anyQuestion() {
        int percent = random.nextInt(100);
        return percent < 80 ? shop.lookup(random) : percent < 95 ? shop.scan(random) : model.next(random);
    }
}
