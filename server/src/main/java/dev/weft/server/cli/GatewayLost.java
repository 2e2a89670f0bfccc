package dev.weft.server.cli;

/** The gateway cannot be reached, or went away in the middle of the work. Another gateway may do better. */
public final class GatewayLost extends CommandException {
    public GatewayLost(String message, Throwable cause) {
        super(message, cause);
    }

    public static GatewayLost midway(String how, Throwable cause) {
        return new GatewayLost("lost the connection to the gateway (" + how + ")", cause);
    }

    /** Turns this into a final error with advice, for work that must not simply be repeated. */
    public CommandException advising(String advice) {
        return new CommandException(getMessage() + ". " + advice, this);
    }
}
