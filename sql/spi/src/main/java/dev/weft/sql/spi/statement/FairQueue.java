package dev.weft.sql.spi.statement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * A few slots, and a line for them. A free slot goes to the user who holds fewest, and among those to the one who was
 * served longest ago. No user can hold more than half, so one user alone never makes another wait.
 *
 * <p>The line is only as long as the slots can serve in a few seconds, judging by how long they have lately been held.
 * When it is too long, the user with the most tickets loses their newest, so a crowd does not push out a modest user.
 * Users may come in groups, and that user is then one of the group with the most tickets.
 */
public final class FairQueue {
    private static final double LINE_NANOS = 4e9;

    /** A user who waits only behind their own tickets holds nobody up, and may always have this many waiting. */
    private static final int LONE_LINE = 16;

    /** The slots beside overdue tickets are shared by at least so many users, or else one more could take them all. */
    private static final int PASSING_USERS = 8;

    /** The weight of each new holding time in their moving average. */
    private static final double SMOOTHING = 0.1;

    /**
     * @param overdueMax how many more tickets may be served while as many are {@link #markOverdue overdue}
     * @param lineMin the line may be this long however slowly it moves
     * @param waitingUsers so many users may each have one place in the line, however slowly it moves
     */
    public record Limits(int slots, int overdueMax, int lineMin, int lineMax, int waitingUsers) {
        public Limits(int slots, int overdueMax, int lineMin, int lineMax) {
            this(slots, overdueMax, lineMin, lineMax, 0);
        }
    }

    /** A slot, or a place in the line. */
    public static final class Ticket {
        private final User user;
        private final CompletableFuture<Boolean> turn = new CompletableFuture<>();
        private long servedNanos;
        private boolean overdue;

        private Ticket(User user) {
            this.user = user;
        }

        /** Completes with true when it gets a slot, and with false if it leaves the line or is pushed out before that. */
        public CompletableFuture<Boolean> turn() {
            return turn;
        }
    }

    private static final class User {
        final String name;
        final String group;
        final Deque<Ticket> waiting = new ArrayDeque<>();
        int running;
        long lastServed;
        long lastJoined;

        User(String name, String group, long lastServed) {
            this.name = name;
            this.group = group;
            this.lastServed = lastServed;
        }

        int tickets() {
            return running + waiting.size();
        }
    }

    private final Predicate<String> privileged;
    private final LongSupplier clock;

    /** Those who have a ticket, in the order in which they came. */
    private final Map<String, User> users = new LinkedHashMap<>();

    private final Set<Ticket> running = new HashSet<>();
    private Limits limits;
    private int overdue;
    private int waiting;
    private long joins;
    private long turns;
    private double holdingNanos = 2e8;
    private long gapNanos;
    private double usualGapNanos;
    private long lastServedNanos;

    /** @param privileged the users who get their half of the slots even if all are taken, and are never pushed out */
    public FairQueue(Limits limits, Predicate<String> privileged, LongSupplier nanoClock) {
        this.limits = limits;
        this.privileged = privileged;
        this.clock = nanoClock;
        this.lastServedNanos = nanoClock.getAsLong();
    }

    /** Takes a ticket. If the line has no room, its {@link Ticket#turn} has already completed with false. */
    public Ticket join(String name) {
        return join(name, name);
    }

    /** Takes a ticket for one of a group of users, who together push out nobody outside it that has fewer tickets. */
    public synchronized Ticket join(String name, String group) {
        // A newcomer goes before those who have just been served, but no further, or a crowd would starve them.
        User user = users.computeIfAbsent(name, _ -> new User(name, group, turns - limits.slots()));
        Ticket ticket = new Ticket(user);
        user.waiting.add(ticket);
        user.lastJoined = ++joins;
        waiting++;
        settle();
        return ticket;
    }

    /** Whether a user who joined now would stay in the line. */
    public synchronized boolean hasRoomFor(String name) {
        return waiting < lineLimit(users.get(name) instanceof User user && !user.waiting.isEmpty() ? 0 : 1)
                || privileged.test(name)
                || (ticketsOf(name) < slotsEach() && canServeNow(ticketsOf(name)))
                || greediest()
                        .filter(user -> user.tickets() > ticketsOf(name) + 1)
                        .isPresent();
    }

    public synchronized int ticketsOf(String name) {
        return users.containsKey(name) ? users.get(name).tickets() : 0;
    }

    /** Lets others go ahead of a ticket that has held its slot for longer than expected. It still counts against its user. */
    public synchronized void markOverdue(Ticket ticket, Duration expected) {
        if (running.contains(ticket)
                && !ticket.overdue
                && clock.getAsLong() - ticket.servedNanos > expected.toNanos()) {
            ticket.overdue = true;
            overdue++;
            settle();
        }
    }

    /**
     * Leaves at least this long between one ticket's turn and the next, though slots are free. The queue has no thread of its own, so
     * whoever sets a gap must do so several times a second.
     */
    public synchronized void pace(long gapNanos) {
        this.gapNanos = gapNanos;
        usualGapNanos += SMOOTHING * (gapNanos - usualGapNanos);
        settle();
    }

    /** Changes the limits. Those who hold slots keep them. */
    public synchronized void resize(Limits next) {
        if (!next.equals(limits)) {
            limits = next;
            settle();
        }
    }

    /** Gives up a slot or a place in the line. It does no harm to leave twice. */
    public synchronized void leave(Ticket ticket) {
        if (running.remove(ticket)) {
            ticket.user.running--;
            overdue -= ticket.overdue ? 1 : 0;
            // One statement that ran for an hour says little about the next hundred.
            double held = Math.min(clock.getAsLong() - ticket.servedNanos, 2 * LINE_NANOS);
            holdingNanos += SMOOTHING * (held - holdingNanos);
            forgetIfIdle(ticket.user);
        } else {
            removeFromLine(ticket);
        }
        settle();
    }

    private void settle() {
        for (Optional<User> next = nextToServe(); next.isPresent(); next = nextToServe()) {
            User user = next.get();
            Ticket ticket = user.waiting.remove();
            waiting--;
            user.running++;
            user.lastServed = ++turns;
            ticket.servedNanos = clock.getAsLong();
            lastServedNanos = ticket.servedNanos;
            running.add(ticket);
            ticket.turn.complete(true);
        }
        while (waiting > lineLimit(0) && greediest().isPresent()) {
            removeFromLine(greediest().get().waiting.getLast());
        }
    }

    private Optional<User> nextToServe() {
        return users.values().stream()
                .filter(user -> !user.waiting.isEmpty() && user.running < slotsEach())
                .filter(user -> canServeNow(user.running) || privileged.test(user.name))
                .min(Comparator.<User>comparingInt(user -> user.running).thenComparingLong(user -> user.lastServed));
    }

    private Optional<User> greediest() {
        Map<String, Integer> ticketsOfGroups = new HashMap<>();
        users.values().forEach(user -> ticketsOfGroups.merge(user.group, user.tickets(), Integer::sum));
        return users.values().stream()
                .filter(user -> !user.waiting.isEmpty() && !privileged.test(user.name))
                .max(Comparator.<User>comparingInt(user -> ticketsOfGroups.get(user.group))
                        .thenComparingInt(User::tickets)
                        .thenComparingLong(user -> user.lastJoined));
    }

    private void removeFromLine(Ticket ticket) {
        if (ticket.user.waiting.remove(ticket)) {
            waiting--;
            forgetIfIdle(ticket.user);
            ticket.turn.complete(false);
        }
    }

    private void forgetIfIdle(User user) {
        if (user.tickets() == 0) {
            users.remove(user.name);
        }
    }

    private boolean canServeNow(int heldByUser) {
        boolean mayPass = heldByUser < Math.ceilDiv(limits.overdueMax(), PASSING_USERS);
        return running.size() < limits.slots() + (mayPass ? Math.min(overdue, limits.overdueMax()) : 0)
                && clock.getAsLong() - lastServedNanos >= gapNanos;
    }

    private int slotsEach() {
        return Math.ceilDiv(limits.slots(), 2);
    }

    private int lineLimit(int newcomers) {
        int inLine = (int)
                users.values().stream().filter(user -> !user.waiting.isEmpty()).count();
        int assured = limits.lineMin() + Math.min(inLine + newcomers, limits.waitingUsers());
        int least = Math.min(limits.lineMax(), Math.max(assured, inLine <= 1 ? LONE_LINE : 0));
        return (int) Math.clamp(
                LINE_NANOS / Math.max(holdingNanos / limits.slots(), usualGapNanos), least, limits.lineMax());
    }
}
