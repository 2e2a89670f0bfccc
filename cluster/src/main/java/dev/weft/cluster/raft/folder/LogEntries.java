package dev.weft.cluster.raft.folder;

import com.google.common.hash.Hashing;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;

/**
 * What we keep in the two fields by which Ratis names the request of an entry. The call's id is the entry's nonce, and one
 * client's id marks the entries that name a {@link Panel}, so that those are found without reading every transaction.
 */
public final class LogEntries {
    private static final String PANEL_REQUEST = "panel-";
    private static final ClientId PANEL_CLIENT = ClientId.valueOf(new UUID(0x57454654, 2));
    private static final ClientId OTHER_CLIENT = ClientId.valueOf(new UUID(0x57454654, 3));

    private LogEntries() {}

    /** A resumed process would draw the same random numbers again, but not at the same nanosecond. */
    public static long newNonce() {
        long drawn = ThreadLocalRandom.current().nextLong() ^ System.nanoTime() ^ (System.currentTimeMillis() << 24);
        return Math.max(1, drawn & Long.MAX_VALUE);
    }

    public static ClientId clientOf(String requestId) {
        return requestId.startsWith(PANEL_REQUEST) ? PANEL_CLIENT : OTHER_CLIENT;
    }

    /** Every release that names its clients so also keeps a {@link ConfirmedMark}. */
    static boolean wasWrittenUnderAMark(LogEntryProto entry) {
        return entry.getStateMachineLogEntry().getClientId().equals(OTHER_CLIENT.toByteString());
    }

    public static EntryId idOf(LogEntryProto entry) {
        long nonce = entry.hasStateMachineLogEntry()
                ? entry.getStateMachineLogEntry().getCallId()
                : Hashing.murmur3_128().hashBytes(entry.toByteArray()).asLong();
        return new EntryId(new LogPosition(entry.getTerm(), entry.getIndex()), nonce);
    }

    /**
     * The transaction that names a panel. It counts from the moment that it is in a log, so it must take effect: it has no
     * condition, is never too old to judge, and is sent only once.
     */
    public static Transaction naming(Panel panel) {
        return new Transaction(
                PANEL_REQUEST + UUID.randomUUID() + "-" + newNonce(),
                Long.MAX_VALUE,
                List.of(),
                List.of(new Transaction.Put(Panel.KEY, Json.write(panel), List.of())),
                List.of(),
                List.of());
    }

    static Optional<Panel> panelIn(LogEntryProto entry) {
        if (!entry.getStateMachineLogEntry().getClientId().equals(PANEL_CLIENT.toByteString())) {
            return Optional.empty();
        }
        return Optional.of(
                Json.read(CatalogMachine.transactionIn(entry).puts().getFirst().json(), Panel.class));
    }
}
