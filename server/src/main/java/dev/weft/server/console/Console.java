package dev.weft.server.console;

import com.google.common.io.Resources;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.web.WebService.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the console's files, and the chart library's from its jar. */
public final class Console implements Extension {
    private static final Pattern FILE = Pattern.compile("console/(\\w+(?:\\.\\w+)*?\\.(html|css|js|svg))");
    private static final String CHART_LIBRARY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    @Override
    public Optional<Response> page(String path) {
        Matcher file = FILE.matcher(path.isEmpty() ? "console/index.html" : path);
        if (!file.matches()) {
            return Optional.empty();
        }
        String name = file.group(1);
        return Optional.ofNullable(Console.class.getResource(name.startsWith("uPlot") ? CHART_LIBRARY + name : name))
                .map(url -> new Response(CONTENT_TYPES.get(file.group(2)) + "; charset=utf-8", read(url)));
    }

    private static byte[] read(URL resource) {
        try {
            return Resources.toByteArray(resource);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
