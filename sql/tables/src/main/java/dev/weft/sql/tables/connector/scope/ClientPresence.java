package dev.weft.sql.tables.connector.scope;

import java.time.Duration;
import java.util.Optional;

/**
 * What a gateway knows of whether a statement's client still listens. Each reply names the address of the next request,
 * so a request to that address proves that the client has read that reply.
 */
final class ClientPresence {
    /** A client that waits for its statement asks about once a second. */
    static final Duration SILENCE_MAX = Duration.ofSeconds(8);

    /** @param revision the catalog had reached it before the reply was made */
    private record Reply(String nextAddress, long revision) {}

    private Optional<Reply> latest = Optional.empty();
    private Optional<Reply> read = Optional.empty();
    private long askedAtNanos;

    synchronized void replied(String nextAddress, long revision) {
        // Of a reply that is made twice, the client may have read only the first.
        if (latest.filter(reply -> reply.nextAddress().equals(nextAddress)).isEmpty()) {
            latest = Optional.of(new Reply(nextAddress, revision));
        }
    }

    synchronized void asked(String address, long nowNanos) {
        if (latest.filter(reply -> reply.nextAddress().equals(address)).isPresent()) {
            read = latest;
        }
        // A client repeats its request if the reply is lost.
        if (read.filter(reply -> reply.nextAddress().equals(address)).isPresent()) {
            askedAtNanos = nowNanos;
        }
    }

    /** Whether the client has asked lately, and was certainly still listening after the catalog reached a revision. */
    synchronized boolean listensSince(long revision, long nowNanos) {
        return read.filter(reply -> reply.revision() >= revision).isPresent()
                && nowNanos - askedAtNanos < SILENCE_MAX.toNanos();
    }
}
