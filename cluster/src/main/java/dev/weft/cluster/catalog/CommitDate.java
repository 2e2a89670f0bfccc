package dev.weft.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.time.Instant;

/**
 * The date of a transaction, which is not known until the leader logs it. Until then its keys and values hold a stand-in,
 * as an instant or in milliseconds. That is drawn from the request's random id, so no user's text can contain it.
 */
public record CommitDate(String requestId) {
    Instant standIn() {
        long drawn = Hashing.murmur3_128().hashString(requestId, UTF_8).asLong();
        return Instant.ofEpochMilli((drawn >>> 3) | (1L << 61));
    }

    /** Whether an encoded transaction records its date. */
    public boolean isWantedIn(byte[] transaction) {
        String text = new String(transaction, UTF_8);
        Instant standIn = standIn();
        return text.contains(standIn.toString()) || text.contains(millisOf(standIn));
    }

    public byte[] fillIn(byte[] transaction, Instant date) {
        Instant standIn = standIn();
        return new String(transaction, UTF_8)
                .replace(standIn.toString(), date.toString())
                .replace(millisOf(standIn), millisOf(date))
                .getBytes(UTF_8);
    }

    private static String millisOf(Instant date) {
        return Long.toString(date.toEpochMilli());
    }
}
