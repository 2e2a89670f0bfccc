package dev.weft.cluster.raft.replica;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.raft.folder.CatalogMachine;
import dev.weft.cluster.raft.folder.ImageFile;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Shows an operator the catalog that a recovery would go on from: the newest log of a running gateway, played to its end.
 * A waiting gateway has not applied that log, so it plays it on the side, and nothing changes.
 */
public final class CatalogPreview {
    public static final Endpoint<Void, Standing> STANDING =
            new Endpoint<>("raft.preview-standing", Void.class, Standing.class);

    private static final Endpoint<Void, Void> CONTENTS = new Endpoint<>("raft.preview", Void.class, Void.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** Where a gateway's log ends, and whether a recovery would change anything for it. */
    public record Standing(long term, long index, boolean waiting) {
        private LogPosition last() {
            return new LogPosition(term, index);
        }
    }

    private record Contents(long revision, List<Entry> entries) {}

    private CatalogPreview() {}

    public static void serve(Rpc rpc, Supplier<Replica> replica, BooleanSupplier waiting) {
        rpc.handle(STANDING, _ -> {
            LogPosition last = replica.get().log().last();
            return new Standing(last.term(), last.index(), waiting.getAsBoolean());
        });
        rpc.handleWithBytes(CONTENTS, _ -> {
            Snapshot catalog = play(replica.get());
            var bytes = new ByteArrayOutputStream();
            try (OutputStream out = new GZIPOutputStream(bytes)) {
                Json.MAPPER.writeValue(out, new Contents(catalog.revision(), catalog.scan("")));
            }
            return new RpcMessage<>(null, ByteBuffer.wrap(bytes.toByteArray()));
        });
    }

    /** The gateway whose catalog would be chosen, unless none waits. */
    public static Optional<Address> newestOf(Map<Address, Standing> gateways) {
        return gateways.entrySet().stream()
                .max(Comparator.comparing(gateway -> gateway.getValue().last()))
                .filter(_ -> gateways.values().stream().anyMatch(Standing::waiting))
                .map(Map.Entry::getKey);
    }

    public static Snapshot fetch(Rpc rpc, Address gateway) {
        ByteBuffer bytes = rpc.exchange(Peer.at(gateway), CONTENTS, RpcMessage.of(null), TIMEOUT)
                .data();
        byte[] packed = new byte[bytes.remaining()];
        bytes.get(packed);
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed))) {
            Contents contents = Json.read(in.readAllBytes(), Contents.class);
            return Snapshot.EMPTY.advance(contents.revision(), contents.entries(), List.of());
        } catch (IOException e) {
            throw new ClusterException("The catalog of %s arrived damaged".formatted(gateway), e);
        }
    }

    private static Snapshot play(Replica replica) throws IOException {
        var state = new CatalogState();
        Optional<ImageFile> image = replica.image();
        if (image.isPresent()) {
            state.restore(image.get().read());
        }
        long last = replica.log().last().index();
        for (long index =
                        image.map(ImageFile::position).orElse(LogPosition.NONE).index() + 1;
                index <= last;
                index++) {
            LogEntryProto entry = replica.log()
                    .get(index)
                    .orElseThrow(() -> new ClusterException("This gateway's log has changed meanwhile"));
            state.enter(entry.getTerm());
            if (entry.hasStateMachineLogEntry()) {
                state.apply(CatalogMachine.transactionIn(entry));
            }
        }
        return state.snapshot();
    }
}
