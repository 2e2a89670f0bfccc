package dev.weft.sql.tables.attached;

import com.google.common.util.concurrent.Futures;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;

/** Asks the other nodes whether they see a file. A node that lacks a mount writes beneath the mount point, and cannot tell by itself. */
public final class SharedMounts {
    static final Endpoint<String, Boolean> SEES = new Endpoint<>("attached.sees", String.class, Boolean.class);
    private static final Duration ANSWER_WAIT = Duration.ofSeconds(15);

    private final ClusterNode node;

    /** From now on this node also answers the others. */
    public SharedMounts(ClusterNode node) {
        this.node = node;
        node.rpc().handle(SEES, file -> sees(Path.of(file)));
    }

    /** Refuses a file unless most of the nodes that answer see it, this one included. It waits for no more answers than it needs. */
    public void require(Path file) {
        List<Member> others = others();
        CompletionService<Optional<Boolean>> answers = new ExecutorCompletionService<>(Thread::startVirtualThread);
        for (Member other : others) {
            var _ = answers.submit(() -> ask(other, file));
        }
        int asked = others.size();
        int seeing = 1;
        int blind = 0;
        for (int waiting = asked; waiting > 0 && seeing <= blind + waiting; waiting--) {
            Optional<Boolean> answer = next(answers);
            seeing += answer.orElse(false) ? 1 : 0;
            blind += answer.orElse(true) ? 0 : 1;
        }
        if (seeing <= blind) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "Other nodes do not see what machine %s wrote to %s; do all nodes share that folder? Nothing was changed"
                            .formatted(node.self().machine(), file.getParent()));
        }
        if (seeing == 1 && asked > 0 && !others().isEmpty()) {
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "No other node has said whether it sees %s. Nothing was changed, so run the statement again"
                            .formatted(file.getParent()));
        }
    }

    private List<Member> others() {
        return node.membership().alive().stream()
                .filter(member -> !member.id().equals(node.self().id()))
                .toList();
    }

    private Optional<Boolean> ask(Member other, Path file) {
        try {
            return Optional.of(node.rpc().call(other, SEES, file.toString(), ANSWER_WAIT));
        } catch (RpcException _) {
            return Optional.empty();
        }
    }

    private static <T> T next(CompletionService<T> answers) {
        try {
            return Objects.requireNonNull(Futures.getUnchecked(answers.take()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TrinoException(StandardErrorCode.GENERIC_USER_ERROR, "The statement has ended", e);
        }
    }

    /** NFS remembers that a name is missing until the folder above it is opened again. */
    private static boolean sees(Path file) throws IOException {
        Path folder = file.getParent();
        if (folder != null && !Files.exists(file) && sees(folder) && Files.isReadable(folder)) {
            try (var _ = Files.newDirectoryStream(folder)) {
                return Files.exists(file);
            }
        }
        return Files.exists(file);
    }
}
