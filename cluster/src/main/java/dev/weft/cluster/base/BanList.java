package dev.weft.cluster.base;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Nodes or links that are avoided for a while after they have failed. Heartbeats do not find them all: two nodes that
 * cannot reach each other both look well from a gateway. The list has no clock, so callers pass the time in milliseconds.
 */
public final class BanList<K> {
    private final long firstMillis;
    private final int factor;
    private final int increasesMax;
    private final long forgivenAfterMillis;
    private final Map<K, Ban> bans = new LinkedHashMap<>();

    private record Ban(int strikes, long until) {}

    /** Makes a list in which every ban has the same length. */
    public BanList(Duration length) {
        this(length, 1, 0, Duration.ZERO);
    }

    /**
     * Makes a list in which each ban of a key is longer than its last by a factor, so that a lasting fault costs a shrinking
     * share of the time.
     *
     * @param forgivenAfter how long after the end of a ban the next one counts as a first one again
     */
    public BanList(Duration first, int factor, int increasesMax, Duration forgivenAfter) {
        this.firstMillis = first.toMillis();
        this.factor = factor;
        this.increasesMax = increasesMax;
        this.forgivenAfterMillis = forgivenAfter.toMillis();
    }

    /** Bans the key, and returns how many times in a row it has now been banned. */
    public synchronized int ban(K key, long now) {
        bans.values().removeIf(ban -> now - ban.until() > forgivenAfterMillis);
        int earlier = bans.containsKey(key) ? bans.get(key).strikes() : 0;
        bans.put(
                key,
                new Ban(
                        earlier + 1,
                        now + firstMillis * Math.powExact((long) factor, Math.min(earlier, increasesMax))));
        return earlier + 1;
    }

    public synchronized boolean isBanned(K key, long now) {
        return bans.containsKey(key) && now < bans.get(key).until();
    }

    /** The keys that are banned now, oldest first, in a set that the caller may change. */
    public synchronized Set<K> banned(long now) {
        Set<K> banned = new LinkedHashSet<>(bans.keySet());
        banned.removeIf(key -> !isBanned(key, now));
        return banned;
    }

    public synchronized void forgiveIf(Predicate<K> condition) {
        bans.keySet().removeIf(condition);
    }
}
