package dev.weft.server.backup;

import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.HttpSession;
import dev.weft.sql.io.backup.OpenTransfers;
import dev.weft.store.FileRef;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The client's end of {@link OpenTransfers}. */
final class BackupTransfer implements AutoCloseable {
    private static final int FILES_AT_ONCE = 4;

    private final HttpSession session;
    private final ExecutorService movers = Executors.newFixedThreadPool(
            FILES_AT_ONCE, Thread.ofPlatform().daemon().factory());

    interface Move {
        void of(FileRef file) throws IOException;
    }

    BackupTransfer(Gateway gateway, String service) {
        String root = "/weft/" + service + "/" + OpenTransfers.VERSION;
        session = new HttpSession(gateway, root, "", id -> Json.read(id, String.class), OpenTransfers.IDLE_MAX);
    }

    byte[] get(String step) {
        return HttpSession.await(session.get("/" + step));
    }

    <T> T put(String step, BodyPublisher body, Class<T> answer) {
        return Json.read(HttpSession.await(session.put("/" + step, body)), answer);
    }

    /** Moves a few files at a time, and stops at the first failure. */
    void forEach(Collection<FileRef> files, Move move) throws InterruptedException {
        Deque<Future<?>> underWay = new ArrayDeque<>();
        try {
            for (FileRef file : files) {
                if (underWay.size() == 16 * FILES_AT_ONCE) {
                    underWay.remove().get();
                }
                underWay.add(movers.submit(() -> {
                    move.of(file);
                    return null;
                }));
            }
            for (Future<?> moving : underWay) {
                moving.get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof CommandException plain
                    ? plain
                    : new CommandException(CommandException.describe(e.getCause()), e);
        }
    }

    /** Waits for the threads that move files, so that none still writes when another attempt begins. */
    @Override
    public void close() {
        movers.shutdownNow();
        movers.close();
        session.close();
    }
}
