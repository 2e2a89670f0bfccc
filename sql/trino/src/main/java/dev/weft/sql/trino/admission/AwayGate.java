package dev.weft.sql.trino.admission;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.inject.Inject;
import dev.weft.sql.spi.web.Probe;
import dev.weft.sql.trino.web.Leaving;
import io.trino.server.ServletSecurityUtils;
import jakarta.annotation.Priority;
import jakarta.ws.rs.Priorities;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.util.Optional;

/**
 * Lets a gateway whose absence was announced finish what its clients have begun, and keeps them from beginning more. It
 * comes before the shortcuts, which answer without {@link StatementGate}.
 */
@Priority(Priorities.USER - 3)
public final class AwayGate implements ContainerRequestFilter, ContainerResponseFilter {
    private static final String IS_OPERATORS = AwayGate.class.getName();

    private final Leaving leaving;
    private final Admission admission;
    private final OpenTransactions transactions;

    @Inject
    AwayGate(Leaving leaving, Admission admission, OpenTransactions transactions) {
        this.leaving = leaving;
        this.admission = admission;
        this.transactions = transactions;
    }

    /** An operator's statements are always taken, and those that arrive during the absence hold up no stop. */
    static boolean holdsUpAStop(ContainerRequestContext request) {
        return request.getProperty(IS_OPERATORS) == null;
    }

    /** What a stop must wait for, as the end of a sentence. */
    public Optional<String> unfinished() {
        if (admission.hasUnfinished()) {
            return Optional.of("its clients' statements to end");
        }
        if (transactions.areOpen()) {
            return Optional.of("its clients' transactions to end");
        }
        return leaving.hasTransfers() ? Optional.of("its loads, backups or model files to be done") : Optional.empty();
    }

    @Override
    public void filter(ContainerRequestContext request) throws IOException {
        if (!StatementGate.postsAStatement(request) || !leaving.isAnnounced()) {
            return;
        }
        byte[] start = request.getEntityStream().readNBytes(OperatorsStatements.BYTES_MAX + 1);
        request.setEntityStream(new SequenceInputStream(new ByteArrayInputStream(start), request.getEntityStream()));
        if (OperatorsStatements.include(
                new String(start, ISO_8859_1), name -> PreparedStatements.named(name, request.getHeaders()))) {
            request.setProperty(IS_OPERATORS, true);
        } else if (leaving.takesNothingNew() && !continuesSomething(request)) {
            StatementGate.turnAway(request, Leaving.refusal());
        }
    }

    private boolean continuesSomething(ContainerRequestContext request) {
        String transaction = request.getHeaderString("X-Trino-Transaction-Id");
        return (transaction != null && !transaction.equalsIgnoreCase("none"))
                || ("weft".equals(request.getHeaderString("X-Trino-Source"))
                        && leaving.awaitsStatementsOf(userOf(request)));
    }

    private static String userOf(ContainerRequestContext request) {
        return ServletSecurityUtils.authenticatedIdentity(request).orElseThrow().getUser();
    }

    @Override
    public void filter(ContainerRequestContext request, ContainerResponseContext response) {
        if (request.getUriInfo().getPath().equals("health") && leaving.takesNothingNew()) {
            response.getHeaders().putSingle(Probe.RESTARTING_HEADER, "true");
        }
    }
}
