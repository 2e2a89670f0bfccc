package dev.weft.training.job.control;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.TransactionTooLarge;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.executor.ScratchException;
import dev.weft.language.ProgramException;
import dev.weft.store.LostFileException;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.LostSource;
import dev.weft.training.input.SuspectFailure;
import dev.weft.training.job.records.FencedException;
import dev.weft.training.model.ModelException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;

/** Why some work for a job or a schedule failed, and whether it would fail again. That is told by types, never by texts. */
public record Diagnosis(Outlook outlook, String reason) {
    public enum Outlook {
        /** The cluster has a fault, which may pass. It is waited out, however long that takes. */
        PASSING,
        /** Nothing shows that the cluster is at fault. If it happens again and again while all nodes are up, it is not. */
        SUSPECT,
        /** A file is lost. That is final, unless the file is one that the job can make again. */
        LOST,
        /** The model, its query or its rows are at fault, and trying again will not help. */
        FINAL
    }

    /** After so many failures in a row that are not the cluster's, the work is given up. */
    public static final int RECURRENCES_MAX = 5;

    private static final List<Class<? extends Throwable>> REFUSALS = List.of(
            ModelException.class,
            FeedException.class,
            EncodingException.class,
            ProgramException.class,
            TransactionTooLarge.class);

    private static final List<Class<? extends Throwable>> FAULTS_OF_THE_CLUSTER = List.of(
            ClusterException.class,
            FencedException.class,
            ScratchException.class,
            IOException.class,
            UncheckedIOException.class,
            InterruptedException.class,
            CancellationException.class);

    private static final List<Class<? extends Throwable>> LOSSES = List.of(LostFileException.class, LostSource.class);

    public static Diagnosis of(Throwable failure) {
        String reason = failure.getMessage() == null ? failure.toString() : failure.getMessage();
        if (isAny(failure, List.of(StackOverflowError.class))) {
            return new Diagnosis(Outlook.FINAL, "The model's query or program is nested too deeply");
        }
        if (isAny(failure, REFUSALS)) {
            return new Diagnosis(Outlook.FINAL, reason);
        }
        Optional<String> loss = Throwables.getCausalChain(failure).stream()
                .filter(cause -> isAny(cause, LOSSES))
                .findFirst()
                .map(Throwable::getMessage);
        if (loss.isPresent()) {
            return new Diagnosis(Outlook.LOST, reason.contains(loss.get()) ? reason : reason + ": " + loss.get());
        }
        boolean passing = !(failure instanceof SuspectFailure)
                && Throwables.getCausalChain(failure).stream().anyMatch(Diagnosis::isFaultOfTheCluster);
        return new Diagnosis(passing ? Outlook.PASSING : Outlook.SUSPECT, reason);
    }

    /** Goes by the failure's own type, and not by its causes. */
    public static boolean isFaultOfTheCluster(Throwable failure) {
        return isAny(failure, FAULTS_OF_THE_CLUSTER);
    }

    /** A failure on another node counts as what was thrown there. */
    private static boolean isAny(Throwable failure, List<Class<? extends Throwable>> types) {
        return types.stream()
                .anyMatch(type -> failure instanceof RemoteFailure remote ? remote.is(type) : type.isInstance(failure));
    }
}
