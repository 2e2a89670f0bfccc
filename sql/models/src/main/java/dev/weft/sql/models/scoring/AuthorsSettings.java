package dev.weft.sql.models.scoring;

import static dev.weft.sql.spi.query.ClientSetting.LANGUAGE;
import static dev.weft.sql.spi.query.ClientSetting.TIME_ZONE;
import static dev.weft.sql.spi.query.ClientSetting.ZONE_OF_AN_INSTANT;
import static io.trino.spi.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;

import com.google.common.collect.Sets;
import dev.weft.sql.spi.query.ClientSetting;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import java.text.DateFormatSymbols;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The time zone and the language in which a model's query computed its columns. The input that is scored is computed in the
 * client's own. So it is refused if one of them differs, and a column depends on that one both in the query and in the input.
 *
 * @param transforms whether the model has a {@code TRANSFORM}. Only that can read the zone which is attached to an instant
 * @param columns those that are read from the input, in their order; none if the client has the author's settings
 */
public record AuthorsSettings(String timeZone, String language, boolean transforms, List<Column> columns) {
    /** @param differing the settings that the column depends on in the model's query, and in which the client differs */
    public record Column(String name, Set<ClientSetting> differing) {}

    /** @param ofQuery finds what each column of the model's query depends on, by its name in any case */
    static AuthorsSettings against(
            ConnectorSession client,
            ModelDefinition model,
            List<String> read,
            Supplier<Map<String, Set<ClientSetting>>> ofQuery) {
        SourceQuery author = model.source();
        boolean transforms = model.transform().isPresent();
        Set<ClientSetting> differing = EnumSet.noneOf(ClientSetting.class);
        if (!client.getTimeZoneKey().getId().equals(author.timeZone())) {
            differing.add(TIME_ZONE);
        }
        if (!client.getLocale().toLanguageTag().equals(author.language())) {
            differing.add(LANGUAGE);
        }
        if (differing.isEmpty()) {
            return new AuthorsSettings(author.timeZone(), author.language(), transforms, List.of());
        }
        Map<String, Set<ClientSetting>> trained = ofQuery.get();
        if (trained.values().stream().anyMatch(column -> column.contains(LANGUAGE))
                && writeAlike(client.getLocale(), Locale.forLanguageTag(author.language()))) {
            differing.remove(LANGUAGE);
        }
        List<Column> columns = read.stream()
                .map(name -> new Column(name, among(differing, trained.getOrDefault(name, Set.of()), transforms)))
                .toList();
        return new AuthorsSettings(author.timeZone(), author.language(), transforms, columns);
    }

    /** Whether two languages have the same words for dates and the same signs for numbers, as {@code en} and {@code en-US} do. */
    private static boolean writeAlike(Locale one, Locale other) {
        Function<Locale, String> number = language -> String.format(language, "%,.1f", -1234567.5);
        return number.apply(one).equals(number.apply(other))
                && DateFormatSymbols.getInstance(one).equals(DateFormatSymbols.getInstance(other));
    }

    /** @param ofInput finds what each column that is read depends on */
    void check(Supplier<List<Set<ClientSetting>>> ofInput) {
        if (columns.stream().allMatch(column -> column.differing().isEmpty())) {
            return;
        }
        List<Set<ClientSetting>> given = ofInput.get();
        for (int position = 0; position < columns.size(); position++) {
            Column column = columns.get(position);
            Set<ClientSetting> both = among(column.differing(), given.get(position), transforms);
            if (both.contains(TIME_ZONE)) {
                throw refusal(column, "time zone", timeZone);
            }
            if (both.contains(LANGUAGE)) {
                throw refusal(column, "language", language);
            }
        }
    }

    /** Those of some settings that reach the model through a column with the given dependencies. */
    private static Set<ClientSetting> among(
            Set<ClientSetting> settings, Set<ClientSetting> dependencies, boolean transforms) {
        return Set.copyOf(Sets.filter(
                settings,
                setting -> dependencies.contains(setting)
                        || (setting == TIME_ZONE && transforms && dependencies.contains(ZONE_OF_AN_INSTANT))));
    }

    private static TrinoException refusal(Column column, String setting, String authors) {
        return new TrinoException(
                INVALID_FUNCTION_ARGUMENT,
                "Column '%1$s' of the input depends on your %2$s, and the model learned it in %3$s; connect with that %2$s"
                        .formatted(column.name(), setting, authors));
    }
}
