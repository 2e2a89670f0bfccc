package dev.weft.server.cli;

import dev.weft.sql.spi.web.Probe;
import java.net.http.HttpResponse;

/** The gateway is about to be restarted, and has refused to begin the work. So any work can go to another. */
public final class GatewayLeaving extends CommandException {
    GatewayLeaving(String message) {
        super(message);
    }

    /** The error for an answer that is not a success. */
    public static CommandException orOtherRefusal(HttpResponse<?> answer, String text) {
        return answer.headers().firstValue(Probe.RESTARTING_HEADER).isPresent()
                ? new GatewayLeaving(text)
                : new CommandException(text);
    }
}
