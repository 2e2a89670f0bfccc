package dev.weft.sql.trino.web;

import static io.airlift.jaxrs.JaxrsBinder.jaxrsBinder;
import static io.trino.server.security.ResourceSecurity.AccessType.AUTHENTICATED_USER;
import static jakarta.ws.rs.core.MediaType.TEXT_PLAIN;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Maps;
import com.google.common.io.ByteStreams;
import com.google.inject.Inject;
import com.google.inject.Module;
import com.google.inject.Singleton;
import dev.weft.cluster.base.Registration;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.web.WebService;
import dev.weft.sql.tables.access.SignIn;
import io.trino.server.HttpRequestSessionContextFactory;
import io.trino.server.security.ResourceSecurity;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.security.AccessDeniedException;
import io.trino.spi.security.Identity;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.ws.rs.DELETE;
import jakarta.ws.rs.GET;
import jakarta.ws.rs.POST;
import jakarta.ws.rs.PUT;
import jakarta.ws.rs.Path;
import jakarta.ws.rs.core.Context;
import jakarta.ws.rs.core.HttpHeaders;
import jakarta.ws.rs.core.PathSegment;
import jakarta.ws.rs.core.Response;
import jakarta.ws.rs.core.StreamingOutput;
import jakarta.ws.rs.core.UriInfo;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/** Serves the extensions' {@link WebService}s from Trino's HTTP server, behind its authentication. */
@Path("/weft/{path: .+}")
@ResourceSecurity(AUTHENTICATED_USER)
public final class WebResource {
    record Services(Map<String, WebService> byName) {}

    /** The attribute that says whether a request was answered as a mere {@linkplain WebService#isStep step} of a transfer. */
    public static final String STEP = "weft.step";

    private static final long DRAINED_BYTES_MAX = 1L << 30;

    private final Services services;
    private final HttpRequestSessionContextFactory identities;
    private final Leaving leaving;

    @Inject
    WebResource(Services services, HttpRequestSessionContextFactory identities, Leaving leaving) {
        this.leaving = leaving;
        this.services = services;
        this.identities = identities;
    }

    public static Module serving(List<Extension> extensions) {
        var services = new Services(extensions.stream()
                .flatMap(extension -> extension.webServices().stream())
                .collect(toMap(WebService::name, service -> service)));
        return binder -> {
            binder.bind(Services.class).toInstance(services);
            binder.bind(Leaving.class).in(Singleton.class);
            jaxrsBinder(binder).bind(WebResource.class);
            jaxrsBinder(binder).bindInstance(new PublicPages(extensions));
        };
    }

    @GET
    public Response get(@Context HttpServletRequest request, @Context HttpHeaders headers, @Context UriInfo uri) {
        return answer(request, headers, uri, InputStream.nullInputStream());
    }

    @DELETE
    public Response delete(@Context HttpServletRequest request, @Context HttpHeaders headers, @Context UriInfo uri) {
        return answer(request, headers, uri, InputStream.nullInputStream());
    }

    @POST
    public Response post(
            @Context HttpServletRequest request, @Context HttpHeaders headers, @Context UriInfo uri, InputStream body) {
        return answer(request, headers, uri, body);
    }

    @PUT
    public Response put(
            @Context HttpServletRequest request, @Context HttpHeaders headers, @Context UriInfo uri, InputStream body) {
        return answer(request, headers, uri, body);
    }

    private Response answer(HttpServletRequest request, HttpHeaders headers, UriInfo uri, InputStream body) {
        List<String> path =
                uri.getPathSegments().stream().map(PathSegment::getPath).toList();
        WebService service = services.byName().get(path.get(1));
        if (service == null) {
            return Response.status(Response.Status.NOT_FOUND).build();
        }
        Identity identity = identities.extractAuthorizedIdentity(request, headers);
        Map<String, String> parameters = Maps.transformValues(uri.getQueryParameters(), List::getFirst);
        try (Registration _ = leaving.answering()) {
            SignIn.requireConfirmed(identity.getExtraCredentials());
            var asked = new WebService.Request(
                    request.getMethod(), path.subList(2, path.size()), parameters, identity.getUser(), body);
            if (!service.isStep(asked) && leaving.takesNothingNew()) {
                return Leaving.refusal();
            }
            WebService.Response response = counted(service.answer(asked));
            request.setAttribute(STEP, service.isStep(asked));
            // Compression would drop the length, which is all that tells a client that a body broke off.
            return ok(response).encoding("identity").build();
        } catch (IOException | RuntimeException e) {
            return Response.status(statusOf(e))
                    .entity(String.valueOf(e.getMessage()))
                    .type(TEXT_PLAIN)
                    .build();
        } finally {
            drain(body);
        }
    }

    private WebService.Response counted(WebService.Response response) {
        return new WebService.Response(
                response.contentType(), new WebService.Body(response.body().length(), out -> {
                    try (Registration _ = leaving.answering()) {
                        response.body().writer().writeTo(out);
                    }
                }));
    }

    private static Response.Status statusOf(Exception failure) {
        return switch (failure) {
            case AccessDeniedException _ -> Response.Status.FORBIDDEN;
            case TrinoException coded
            when coded.getErrorCode().equals(StandardErrorCode.NOT_FOUND.toErrorCode()) -> Response.Status.NOT_FOUND;
            case TrinoException coded
            when coded.getErrorCode().getType() == ErrorType.USER_ERROR -> Response.Status.BAD_REQUEST;
            default -> Response.Status.INTERNAL_SERVER_ERROR;
        };
    }

    /**
     * Reads the rest of a refused request. A client that is still sending would otherwise see a broken connection
     * instead of the reason.
     */
    private static void drain(InputStream body) {
        try {
            ByteStreams.exhaust(ByteStreams.limit(body, DRAINED_BYTES_MAX));
        } catch (IOException _) {
            // The client has gone.
        }
    }

    static Response.ResponseBuilder ok(WebService.Response response) {
        StreamingOutput body = response.body().writer()::writeTo;
        return Response.ok(body, response.contentType())
                .header(HttpHeaders.CONTENT_LENGTH, response.body().length());
    }
}
