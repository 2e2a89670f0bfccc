package dev.weft.sql.models.syntax;

import dev.weft.sql.models.syntax.ModelStatement.IfExists;
import dev.weft.sql.spi.syntax.Excerpt;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.spi.syntax.Tokens.Kind;
import dev.weft.sql.spi.syntax.Tokens.Token;
import dev.weft.training.job.records.CronTimetable;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.version.VersionSelector;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the statements about models. */
public final class ModelParser {
    /** The largest number of iterations. It is far beyond any run, and far from overflowing. */
    private static final long COUNT_MAX = 1L << 48;

    private static final int EPOCHS_MAX = 1_000_000;

    private static final int NESTING_MAX = 4;

    private final Tokens tokens;

    private ModelParser(String sql) {
        this.tokens = new Tokens(sql);
    }

    /**
     * Parses a statement. The result is empty if it does not begin like one about models.
     *
     * @throws io.trino.spi.TrinoException if it does, and then goes wrong
     */
    public static Optional<ModelStatement> parse(String sql) {
        ModelParser parser = new ModelParser(sql);
        Optional<ModelStatement> statement = parser.statement();
        if (statement.isPresent()) {
            parser.tokens.expectEnd();
        }
        return statement;
    }

    private Optional<ModelStatement> statement() {
        if (tokens.accept("CREATE", "MODEL")) {
            return Optional.of(create(tokens.accept("IF", "NOT", "EXISTS") ? IfExists.KEEP : IfExists.FAIL));
        }
        if (tokens.accept("CREATE", "OR", "REPLACE", "MODEL")) {
            return Optional.of(create(IfExists.REPLACE));
        }
        if (tokens.accept("ALTER", "MODEL")) {
            return Optional.of(alter(model()));
        }
        if (tokens.accept("DROP", "MODEL")) {
            boolean ifExists = tokens.accept("IF", "EXISTS");
            return Optional.of(new ModelStatement.DropModel(model(), ifExists));
        }
        if (tokens.accept("TRAIN")) {
            return Optional.of(train(true));
        }
        if (tokens.accept("COMMENT", "ON", "MODEL")) {
            return Optional.of(comment(model()));
        }
        if (tokens.accept("STOP")) {
            tokens.expect("TRAINING");
            return Optional.of(new ModelStatement.StopTraining(model()));
        }
        if (tokens.accept("SHOW", "SCHEDULES")) {
            return Optional.of(new ModelStatement.ShowSchedules());
        }
        if (tokens.accept("SHOW", "MODELS")) {
            return Optional.of(new ModelStatement.ShowModels());
        }
        if (tokens.accept("SHOW", "CREATE", "MODEL")) {
            return Optional.of(new ModelStatement.ShowCreateModel(
                    model(), tokens.accept("FOR", "VERSION", "AS", "OF") ? Optional.of(version()) : Optional.empty()));
        }
        return tokens.accept("EXPLAIN") ? explain() : Optional.empty();
    }

    private ModelStatement create(IfExists ifExists) {
        String model = model();
        Map<String, Object> options = tokens.accept("WITH") ? options() : Map.of();
        if (tokens.accept("CLONE")) {
            String original = model();
            VersionSelector version = tokens.accept("FOR", "VERSION", "AS", "OF") ? version() : VersionSelector.LATEST;
            options = options.isEmpty() && tokens.accept("WITH") ? options() : options;
            return new ModelStatement.CloneModel(model, ifExists, options, original, version);
        }
        Optional<Excerpt> transform = transform();
        options = options.isEmpty() && tokens.accept("WITH") ? options() : options;
        tokens.expect("AS");
        Excerpt query = tokens.excerpt("a query", "USING", "RECURSIVE");
        Optional<Excerpt> program =
                tokens.accept("USING", "RECURSIVE") ? Optional.of(tokens.excerpt("a definition")) : Optional.empty();
        return new ModelStatement.CreateModel(model, ifExists, options, transform, query, program);
    }

    private Optional<Excerpt> transform() {
        if (!tokens.accept("TRANSFORM", "(")) {
            return Optional.empty();
        }
        Excerpt selectList = tokens.excerpt("a list of expressions", ")");
        tokens.expect(")");
        return Optional.of(selectList);
    }

    private ModelStatement refit(String model) {
        Map<String, Object> options = tokens.accept("WITH") ? options() : Map.of();
        Optional<Excerpt> transform = transform();
        options = options.isEmpty() && tokens.accept("WITH") ? options() : options;
        Optional<Excerpt> query =
                tokens.accept("AS") ? Optional.of(tokens.excerpt("a query", "USING", "RECURSIVE")) : Optional.empty();
        return new ModelStatement.RefitModel(model, options, transform, query);
    }

    private ModelStatement alter(String model) {
        if (tokens.accept("DROP", "SCHEDULE")) {
            return new ModelStatement.DropSchedule(model);
        }
        if (tokens.accept("DROP", "TAG")) {
            boolean ifExists = tokens.accept("IF", "EXISTS");
            return new ModelStatement.DropTag(model, tokens.name("the name of a tag"), ifExists);
        }
        if (tokens.accept("SET", "TAG")) {
            String tag = tokens.name("the name of a tag");
            tokens.expect("TO");
            tokens.expect("VERSION");
            return new ModelStatement.SetTag(model, tag, version());
        }
        if (tokens.accept("PUBLISH")) {
            return new ModelStatement.Publish(model, tokens.accept("VERSION") ? version() : VersionSelector.LATEST);
        }
        if (tokens.accept("RESTORE")) {
            tokens.expect("VERSION");
            return new ModelStatement.RestoreVersion(model, version());
        }
        if (tokens.accept("REFIT")) {
            return refit(model);
        }
        if (tokens.accept("PROMOTE")) {
            return new ModelStatement.PromoteModel(
                    model, model(), tokens.accept("FOR", "VERSION", "AS", "OF") ? version() : VersionSelector.LATEST);
        }
        if (!tokens.accept("SET")) {
            throw tokens.expected("SET, REFIT, PROMOTE, PUBLISH, RESTORE VERSION, DROP TAG or DROP SCHEDULE");
        }
        if (!tokens.accept("SCHEDULE")) {
            return new ModelStatement.AlterModel(model, tokens.peek().is("(") ? options() : properties());
        }
        String cron = tokens.expect(Kind.STRING, "a schedule in quotes, such as '0 22 * * *'")
                .text();
        String zone = tokens.accept("AT", "TIME", "ZONE")
                ? tokens.expect(Kind.STRING, "a time zone in quotes").text()
                : "UTC";
        return new ModelStatement.SetSchedule(new CronTimetable(cron, zone), run(model, true));
    }

    private VersionSelector version() {
        return tokens.peek().kind() == Kind.STRING
                ? new VersionSelector.Tagged(tokens.next().text())
                : new VersionSelector.Numbered(count("a version, or a tag in quotes"));
    }

    private ModelStatement comment(String model) {
        tokens.expect("IS");
        return new ModelStatement.Comment(
                model,
                tokens.accept("NULL")
                        ? Optional.empty()
                        : Optional.of(tokens.expect(Kind.STRING, "a text in quotes, or NULL")
                                .text()));
    }

    private Optional<ModelStatement> explain() {
        boolean analyze = tokens.accept("ANALYZE");
        tokens.accept("VERBOSE");
        boolean logical = false;
        boolean json = false;
        Optional<Token> unknown = Optional.empty();
        if (tokens.accept("(")) {
            do {
                if (tokens.accept("TYPE", "LOGICAL")) {
                    logical = true;
                } else if (tokens.accept("FORMAT", "JSON")) {
                    json = true;
                } else if (!tokens.accept("TYPE", "DISTRIBUTED") && !tokens.accept("FORMAT", "TEXT")) {
                    tokens.next();
                    unknown = Optional.of(tokens.next());
                }
            } while (tokens.accept(","));
            if (!tokens.accept(")")) {
                return Optional.empty();
            }
        }
        Token train = tokens.peek();
        if (!tokens.accept("TRAIN")) {
            return Optional.empty();
        }
        if (unknown.isPresent() || (logical && (json || analyze))) {
            throw tokens.error(
                    unknown.orElse(train), "EXPLAIN TRAIN takes either (TYPE LOGICAL), or ANALYZE and (FORMAT JSON)");
        }
        return Optional.of(new ModelStatement.Explain(train(analyze), analyze, logical, json));
    }

    private ModelStatement.Train train(boolean needsExtent) {
        tokens.expect("MODEL");
        return run(model(), needsExtent);
    }

    private ModelStatement.Train run(String model, boolean needsExtent) {
        TrainRequest.Extent extent;
        if (tokens.accept("TO")) {
            tokens.expect("VERSION");
            extent = new TrainRequest.ToVersion(count("a version"));
        } else if (tokens.accept("FOR", "INTERVAL")) {
            extent = new TrainRequest.For(interval());
        } else if (tokens.accept("FOR")) {
            extent = iterationsOrEpochs();
        } else if (needsExtent) {
            throw tokens.expected("FOR n ITERATIONS, FOR n EPOCHS, FOR INTERVAL or TO VERSION n");
        } else {
            extent = new TrainRequest.Iterations(1);
        }
        Optional<Map<String, Object>> search =
                tokens.accept("SEARCH") ? Optional.of(tokens.peek().is("(") ? options() : Map.of()) : Optional.empty();
        return new ModelStatement.Train(model, extent, search, tokens.accept("WITH") ? options() : Map.of());
    }

    private TrainRequest.Extent iterationsOrEpochs() {
        Token amount = tokens.expect(Kind.NUMBER, "a number of iterations or epochs, or INTERVAL");
        if (tokens.accept("EPOCHS") || tokens.accept("EPOCH")) {
            double epochs = ((Number) number(amount, "")).doubleValue();
            if (epochs > EPOCHS_MAX) {
                throw tokens.error(amount, "A job can make at most %d passes".formatted(EPOCHS_MAX));
            }
            return new TrainRequest.Epochs(BigDecimal.valueOf(epochs).stripTrailingZeros());
        }
        long count = count(amount);
        if (!tokens.accept("ITERATIONS") && !tokens.accept("ITERATION")) {
            throw tokens.expected("ITERATIONS or EPOCHS");
        }
        return new TrainRequest.Iterations(count);
    }

    private Duration interval() {
        Token amount = tokens.expect(Kind.STRING, "an amount in quotes, as in INTERVAL '8' HOUR");
        if (!amount.text().matches("[0-9]{1,9}(\\.[0-9]{1,9})?") || Double.parseDouble(amount.text()) == 0) {
            throw tokens.error(amount, "The interval must be a positive number, as in INTERVAL '8' HOUR");
        }
        for (ChronoUnit unit : List.of(ChronoUnit.SECONDS, ChronoUnit.MINUTES, ChronoUnit.HOURS, ChronoUnit.DAYS)) {
            if (tokens.accept(unit.name())
                    || tokens.accept(unit.name().substring(0, unit.name().length() - 1))) {
                return Duration.ofMillis(Math.round(
                        Double.parseDouble(amount.text()) * unit.getDuration().toMillis()));
            }
        }
        throw tokens.expected("SECOND, MINUTE, HOUR or DAY");
    }

    private long count(String what) {
        return count(tokens.expect(Kind.NUMBER, what));
    }

    private long count(Token token) {
        if (number(token, "") instanceof Long count && count <= COUNT_MAX) {
            return count;
        }
        throw tokens.error(token, "'%s' is not a whole number from 0 to %d".formatted(token.text(), COUNT_MAX));
    }

    private String model() {
        tokens.accept("weft", ".");
        Token start = tokens.peek();
        String name = tokens.name("the name of a model");
        if (tokens.peek().is(".")) {
            throw tokens.error(start, "A model is a schema of its own, so its name has no schema in front");
        }
        return name;
    }

    private Map<String, Object> options() {
        tokens.expect("(");
        Map<String, Object> options = assignments();
        tokens.expect(")");
        return options;
    }

    private Map<String, Object> properties() {
        tokens.accept("PROPERTIES");
        return assignments();
    }

    private Map<String, Object> assignments() {
        Map<String, Object> options = new LinkedHashMap<>();
        do {
            Token at = tokens.peek();
            String name = tokens.name("the name of an option");
            tokens.expect("=");
            if (options.put(name, value(0)) != null) {
                throw tokens.error(at, "Option '%s' is given twice".formatted(name));
            }
        } while (tokens.accept(","));
        return options;
    }

    private Object value(int depth) {
        Token first = tokens.peek();
        if (first.kind() == Kind.STRING) {
            return tokens.next().text();
        }
        if (tokens.accept("TRUE") || tokens.accept("FALSE")) {
            return first.is("TRUE");
        }
        if (depth < NESTING_MAX && first.is("ARRAY")) {
            return array(depth);
        }
        if (depth < NESTING_MAX && tokens.accept("MAP", "(")) {
            return map(first, depth);
        }
        String sign = tokens.accept("-") ? "-" : "";
        return number(tokens.expect(Kind.NUMBER, "a number, 'text', true, false, ARRAY[...] or MAP(...)"), sign);
    }

    private List<Object> array(int depth) {
        tokens.expect("ARRAY");
        tokens.expect("[");
        List<Object> items = new ArrayList<>();
        while (!tokens.accept("]")) {
            if (!items.isEmpty()) {
                tokens.expect(",");
            }
            items.add(value(depth + 1));
        }
        return items;
    }

    private Map<Object, Object> map(Token start, int depth) {
        List<Object> keys = array(depth);
        tokens.expect(",");
        List<Object> values = array(depth);
        tokens.expect(")");
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int index = 0; index < Math.min(keys.size(), values.size()); index++) {
            map.put(keys.get(index), values.get(index));
        }
        if (map.size() != keys.size() || map.size() != values.size()) {
            throw tokens.error(start, "MAP takes an array of distinct keys and an array of as many values");
        }
        return map;
    }

    private Object number(Token token, String sign) {
        String digits = sign + token.text().replace("_", "");
        if (!digits.matches("-?[0-9]+")) {
            return Double.parseDouble(digits);
        }
        try {
            return Long.parseLong(digits);
        } catch (NumberFormatException _) {
            throw tokens.error(token, "'%s' is too large".formatted(token.text()));
        }
    }
}
