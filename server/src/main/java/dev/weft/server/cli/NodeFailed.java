package dev.weft.server.cli;

/** A node failed too late for the gateway to restart the statement unseen. The same gateway can run it again. */
public final class NodeFailed extends CommandException {
    public NodeFailed(String message) {
        super(message);
    }
}
