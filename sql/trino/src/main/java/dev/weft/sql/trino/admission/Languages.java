package dev.weft.sql.trino.admission;

import io.trino.client.ProtocolHeaders;
import jakarta.ws.rs.core.MultivaluedMap;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A client names its language in a header, and can make up any number of them. The date library keeps something for each, for good. So a
 * language that the JDK does not list is replaced by the nearest that it does.
 */
final class Languages {
    private static final String HEADER = ProtocolHeaders.TRINO_HEADERS.requestLanguage();
    private static final Set<Locale> LISTED = Locale.availableLocales().collect(Collectors.toUnmodifiableSet());

    private Languages() {}

    static void keepToListed(MultivaluedMap<String, String> headers) {
        if (headers.getFirst(HEADER) instanceof String tag) {
            headers.putSingle(HEADER, nearestListed(Locale.forLanguageTag(tag)).toLanguageTag());
        }
    }

    private static Locale nearestListed(Locale locale) {
        Locale.Builder inScript =
                new Locale.Builder().setLanguage(locale.getLanguage()).setScript(locale.getScript());
        Locale anywhere = inScript.build();
        return Stream.of(
                        locale,
                        inScript.setRegion(locale.getCountry()).build(),
                        anywhere,
                        Locale.of(locale.getLanguage(), locale.getCountry()),
                        Locale.of(locale.getLanguage()))
                .filter(LISTED::contains)
                .findFirst()
                .orElse(Locale.ROOT);
    }
}
