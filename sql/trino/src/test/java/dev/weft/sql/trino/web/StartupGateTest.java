package dev.weft.sql.trino.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.weft.sql.spi.web.Probe;
import io.trino.server.StartupStatus;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.core.MultivaluedHashMap;
import jakarta.ws.rs.core.UriInfo;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class StartupGateTest {
    private final StartupStatus startup = new StartupStatus();

    @Test
    void aGatewaySendsCommandsElsewhereUntilItHasStarted() {
        assertThat(headersOfHealth()).containsExactly(Probe.RESTARTING_HEADER);

        startup.startupComplete();
        assertThat(headersOfHealth()).isEmpty();
    }

    private Set<String> headersOfHealth() {
        var headers = new MultivaluedHashMap<String, Object>();
        UriInfo uri = Reflection.newProxy(UriInfo.class, (_, _, _) -> "health");
        new StartupGate(startup)
                .filter(
                        Reflection.newProxy(ContainerRequestContext.class, (_, _, _) -> uri),
                        Reflection.newProxy(
                                ContainerResponseContext.class,
                                (_, method, _) -> method.getName().equals("getStatus") ? 200 : headers));
        return headers.keySet();
    }
}
