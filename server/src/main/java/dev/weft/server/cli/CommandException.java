package dev.weft.server.cli;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.ClusterException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;

/** A failure whose message is all that the user needs to read. */
public sealed class CommandException extends RuntimeException permits GatewayLeaving, GatewayLost, NodeFailed {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Describes any failure in one line. */
    public static String describe(Throwable failure) {
        String text = switch (failure) {
            case CommandException e -> e.getMessage();
            case ClusterException e -> e.getMessage();
            case SQLException e -> Gateway.describe(e);
            default -> describeCause(Throwables.getRootCause(failure));
        };
        return text.strip().replaceAll("\\s*\\R\\s*", " ");
    }

    private static String describeCause(Throwable cause) {
        return switch (cause) {
            case NoSuchFileException e -> e.getFile() + ": no such file or folder";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e -> e.getFile() + " already exists";
            default -> cause.getMessage() == null ? cause.toString() : cause.getMessage();
        };
    }
}
