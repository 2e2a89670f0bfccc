package dev.weft.sql.trino.web;

import dev.weft.sql.spi.Extension;
import jakarta.annotation.Priority;
import jakarta.ws.rs.HttpMethod;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerRequestFilter;
import jakarta.ws.rs.container.PreMatching;
import java.util.List;

/** Serves the extensions' {@linkplain Extension#page pages}, ahead of any sign-in and of Trino's own page at the root. */
@PreMatching
@Priority(1)
final class PublicPages implements ContainerRequestFilter {
    /** With this policy a page can load nothing from elsewhere, and cannot be put in another site's frame. */
    private static final String CONTENT_POLICY = "default-src 'self'; frame-ancestors 'none'";

    private final List<Extension> extensions;

    PublicPages(List<Extension> extensions) {
        this.extensions = extensions;
    }

    @Override
    public void filter(ContainerRequestContext request) {
        if (request.getMethod().equals(HttpMethod.GET)) {
            extensions.stream()
                    .flatMap(extension -> extension.page(request.getUriInfo().getPath()).stream())
                    .findFirst()
                    .ifPresent(page -> request.abortWith(WebResource.ok(page)
                            .header("Content-Security-Policy", CONTENT_POLICY)
                            .header("Cache-Control", "no-cache")
                            .build()));
        }
    }
}
