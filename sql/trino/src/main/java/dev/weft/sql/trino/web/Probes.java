package dev.weft.sql.trino.web;

import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.web.Probe;
import jakarta.annotation.Priority;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.PreMatching;
import jakarta.ws.rs.core.Response;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Answers the extensions' {@link Probe}s, ahead of every filter that would ask who is calling. */
@PreMatching
@Priority(0)
public final class Probes implements ContainerRequestFilter {
    private final Map<String, Probe> byPath;

    public Probes(List<Extension> extensions) {
        byPath = extensions.stream()
                .flatMap(extension -> extension.probes().stream())
                .collect(Collectors.toMap(Probe::path, probe -> probe));
    }

    public Set<String> paths() {
        return byPath.keySet().stream().map(path -> "/" + path).collect(Collectors.toSet());
    }

    @Override
    public void filter(ContainerRequestContext request) {
        Probe probe = byPath.get(request.getUriInfo().getPath());
        if (probe != null) {
            Probe.Answer answer = probe.answer().get();
            request.abortWith(Response.status(answer.ok() ? Response.Status.OK : Response.Status.SERVICE_UNAVAILABLE)
                    .type(answer.contentType())
                    .entity(answer.body())
                    .build());
        }
    }
}
