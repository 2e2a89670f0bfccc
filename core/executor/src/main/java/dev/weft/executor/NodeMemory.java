package dev.weft.executor;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One node's budget of memory outside the heap, which all its runs share, together with whoever needs much of it for a moment.
 * A run holds what was booked for it, or what it has touched if that is more. It asks here before it
 * touches more.
 */
public final class NodeMemory {
    /**
     * What cannot be spilled may overdraw the budget by one part in so many. Bookings are estimates, and a run on a fully booked node
     * must not lose its attempt for a trifle.
     */
    private static final int OVERDRAFT_SHARE = 32;

    private final long budgetBytes;
    private final Set<Account> accounts = new HashSet<>();
    private long lentBytes;

    /** Memory that goes back to the node when this is closed. */
    public interface Loan extends AutoCloseable {
        Loan NOTHING = () -> {};

        @Override
        void close();
    }

    public NodeMemory(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    public long budgetBytes() {
        return budgetBytes;
    }

    /** Opens the account of a run. The caller has seen to it that the booking fits. */
    public synchronized Account open(long bookedBytes) {
        Account account = new Account(bookedBytes);
        accounts.add(account);
        return account;
    }

    /** Lends memory that no run holds. It waits for earlier loans to come back, but not for runs, which take hours. */
    public synchronized Optional<Loan> borrow(long bytes, Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (bytes > lendableBytes()) {
            if (bytes > lendableBytes() + lentBytes || deadline - System.nanoTime() <= 0) {
                return Optional.empty();
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        lentBytes += bytes;
        return Optional.of(() -> takeBack(bytes));
    }

    private synchronized void takeBack(long bytes) {
        lentBytes -= bytes;
        notifyAll();
    }

    /** What has been set aside can be lent even if a run has overdrawn the budget, since the run would never give that back. */
    private long lendableBytes() {
        return Math.max(unheldBytes(), setAsideBytes()) - lentBytes;
    }

    /** What runs can have. Loans are made from what has been set aside first. */
    private long freeBytes() {
        return unheldBytes() - Math.max(setAsideBytes(), lentBytes);
    }

    private long unheldBytes() {
        return budgetBytes - accounts.stream().mapToLong(Account::heldBytes).sum();
    }

    private long setAsideBytes() {
        return accounts.stream().mapToLong(account -> account.setAsideBytes).sum();
    }

    /** What one run holds. */
    public final class Account implements AutoCloseable {
        private volatile long bookedBytes;
        private volatile long touchedBytes;
        private volatile long setAsideBytes;
        private long rowBytes;

        private Account(long bookedBytes) {
            this.bookedBytes = bookedBytes;
        }

        public void rebook(long bytes) {
            bookedBytes = bytes;
        }

        /**
         * The most that the run may have touched, as things stand: what it holds, and what nobody does.
         *
         * @param urgent whether spilling would not help
         */
        public long touchableBytes(boolean urgent) {
            synchronized (NodeMemory.this) {
                return heldBytes() + Math.max(0, freeBytes() + (urgent ? budgetBytes / OVERDRAFT_SHARE : 0));
            }
        }

        /** Whether the run may now have touched so much in all. If so, it holds that until its end. */
        public boolean touch(long totalBytes, boolean urgent) {
            synchronized (NodeMemory.this) {
                boolean allowed = totalBytes <= touchableBytes(urgent);
                touchedBytes = allowed ? Math.max(touchedBytes, totalBytes) : touchedBytes;
                return allowed;
            }
        }

        /** Keeps so much more from all runs, this one too, so that there is something to lend when its job needs a loan. */
        public void setAsideForLoans(long bytes) {
            setAsideBytes = bytes;
        }

        /** What no other run can have. */
        public long claimedBytes() {
            return heldBytes() + setAsideBytes;
        }

        public long heldBytes() {
            return Math.max(bookedBytes, touchedBytes);
        }

        /**
         * Whether the run may keep more rows in memory. It may within its booking. Beyond that it may while the node has room,
         * and all runs' rows together leave a third of the budget to the jobs that are yet to come.
         */
        public boolean takeForRows(long bytes) {
            synchronized (NodeMemory.this) {
                long allRowBytes =
                        accounts.stream().mapToLong(account -> account.rowBytes).sum();
                boolean allowed = touchedBytes + bytes <= bookedBytes
                        || bytes <= freeBytes() && allRowBytes + bytes <= budgetBytes / 3 * 2;
                rowBytes += allowed ? bytes : 0;
                return allowed;
            }
        }

        public void giveBackOfRows(long bytes) {
            synchronized (NodeMemory.this) {
                rowBytes -= bytes;
            }
        }

        @Override
        public void close() {
            synchronized (NodeMemory.this) {
                accounts.remove(this);
                NodeMemory.this.notifyAll();
            }
        }
    }
}
