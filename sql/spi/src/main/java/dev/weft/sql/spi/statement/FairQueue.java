package dev.weft.sql.spi.statement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A few slots for running work, and a queue of those who wait for one. A free slot goes to the user who holds fewest,
 * and among those to the one who was served longest ago. No user can hold more than half, so one user alone never makes
 * another wait.
 */
public final class FairQueue {
    private final int slots;
    private final int waitingMax;
    private final int waitingEachMax;
    private final List<Ticket> waiting = new ArrayList<>();
    private final List<Ticket> running = new ArrayList<>();

    /** When each user last got a slot. Only users who have a ticket are listed. */
    private final Map<String, Long> lastServed = new HashMap<>();

    private long served;

    public record Ticket(String user, CompletableFuture<Void> turn) {}

    public FairQueue(int slots, int waitingMax, int waitingEachMax) {
        this.slots = slots;
        this.waitingMax = waitingMax;
        this.waitingEachMax = waitingEachMax;
    }

    /** Joins the queue. The result is empty if the queue is full, or the user's share of it is. */
    public synchronized Optional<Ticket> join(String user) {
        if (waiting.size() >= waitingMax || count(waiting, user) >= waitingEachMax) {
            return Optional.empty();
        }
        Ticket ticket = new Ticket(user, new CompletableFuture<>());
        waiting.add(ticket);
        serve();
        return Optional.of(ticket);
    }

    /** Gives up a slot or a place in the queue. */
    public synchronized void leave(Ticket ticket) {
        waiting.remove(ticket);
        running.remove(ticket);
        if (count(waiting, ticket.user()) + count(running, ticket.user()) == 0) {
            lastServed.remove(ticket.user());
        }
        serve();
    }

    private void serve() {
        while (running.size() < slots) {
            Optional<Ticket> next = waiting.stream()
                    .filter(ticket -> count(running, ticket.user()) < Math.ceilDiv(slots, 2))
                    .min(Comparator.comparingLong((Ticket ticket) -> count(running, ticket.user()))
                            .thenComparingLong(ticket -> lastServed.getOrDefault(ticket.user(), 0L)));
            if (next.isEmpty()) {
                return;
            }
            waiting.remove(next.get());
            running.add(next.get());
            lastServed.put(next.get().user(), ++served);
            next.get().turn().complete(null);
        }
    }

    private static long count(List<Ticket> tickets, String user) {
        return tickets.stream().filter(ticket -> ticket.user().equals(user)).count();
    }
}
