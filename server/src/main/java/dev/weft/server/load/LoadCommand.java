package dev.weft.server.load;

import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.ProgressBar;
import dev.weft.server.cli.Quoting;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "load",
        description = "Loads CSV, JSON or Parquet files, all or nothing. Creates the table if it is new.")
public final class LoadCommand implements Callable<Integer> {
    private static final int COLUMNS_SHOWN_MAX = 50;

    @Mixin
    private GatewayOptions server;

    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Files, perhaps compressed; folders of them; or - for standard input.")
    private List<Path> paths;

    @Mixin
    private TextOptions text;

    /**
     * This keeps folders' names out of the table, which is no gain in speed. It is off because the columns that Hive
     * keeps in those names would vanish without a word. Turn it on when such a name is not data. See
     * journal/loading-files.md.
     */
    @Option(names = "--no-partitions", description = "Makes no columns of folders named COLUMN=VALUE.")
    private boolean ignoresPartitions;

    private final long startNanos = System.nanoTime();
    private long bytesRead;
    private volatile boolean committing;

    @Override
    public Integer call() throws IOException, SQLException {
        List<InputFile> files = InputFile.find(paths, !ignoresPartitions);
        server.once(
                        gateway -> load(gateway, files),
                        () -> committing
                                ? "All rows or none were loaded: send SETTLE WRITES and look at the table before trying again"
                                : "Nothing was loaded")
                .forEach(System.out::println);
        return 0;
    }

    /** Returns the lines of the report. */
    private List<String> load(Gateway gateway, List<InputFile> files) throws IOException, SQLException {
        double totalBytes = bytesOf(files);
        try (Connection connection = gateway.connect();
                var bar = new ProgressBar();
                var upload = new UploadClient(gateway)) {
            var statements = new StatementRunner(connection, bar);
            TargetTable target = TargetTable.find(table, gateway.schema(), statements);
            InputFiles source = source(files, target);
            target.checkHas(source.columns());
            target.checkHas(files.getFirst().partition().keySet());
            source.send(upload, bytes -> {
                bytesRead += bytes;
                bar.show(totalBytes == 0 ? 0 : bytesRead / totalBytes, "sending, " + rate());
            });
            upload.finish();
            InputFiles.Rows rows = source.rows(target, upload, statements);
            committing = true;
            long count = statements.update("writing the table", target.statement(rows));
            List<String> report = new ArrayList<>();
            report.add(String.format(
                    Locale.ROOT,
                    "Loaded %,d rows into %s%s (%s in %.1f s, %s).",
                    count,
                    target.isNew() ? "the new table " : "",
                    table,
                    ByteSize.readable(bytesRead),
                    seconds(),
                    rate()));
            if (target.isNew()) {
                report.addAll(describe(gateway, statements));
            }
            report.addAll(rows.notes());
            return report;
        }
    }

    private static long bytesOf(List<InputFile> files) throws IOException {
        long bytes = 0;
        for (InputFile file : files) {
            bytes += file.size();
        }
        return bytes;
    }

    /** The types that were chosen. The load has succeeded by now, so a failure here must not say otherwise. */
    private List<String> describe(Gateway gateway, StatementRunner statements) {
        try {
            Map<String, String> types =
                    TargetTable.find(table, gateway.schema(), statements).types();
            return List.of(types.entrySet().stream()
                    .limit(COLUMNS_SHOWN_MAX)
                    .map(column -> asTyped(column.getKey()) + " " + column.getValue())
                    .collect(Collectors.joining(", ", "Columns: ", types.size() > COLUMNS_SHOWN_MAX ? ", ..." : "")));
        } catch (SQLException _) {
            return List.of();
        }
    }

    /** A name with spaces or signs is shown in the quotes that it needs in a query. */
    private static String asTyped(String column) {
        return column.matches("[a-z_][a-z0-9_]*") ? column : Quoting.identifier(column);
    }

    private InputFiles source(List<InputFile> files, TargetTable target) throws IOException {
        boolean parquet = ParquetFiles.isParquet(files.getFirst());
        for (InputFile file : files) {
            if (ParquetFiles.isParquet(file) != parquet) {
                throw new CommandException("one load cannot mix text and Parquet: "
                        + files.getFirst().name() + ", " + file.name());
            }
        }
        if (parquet) {
            return new ParquetFiles(files, text.conventions(files));
        }
        var first = TextInput.open(files.getFirst(), text.encoding);
        return files.size() == 1 && first.isParquet()
                ? new ParquetFiles(List.of(first.saved()), text.conventions(files))
                : new TextFiles(files, first, text, target);
    }

    private String rate() {
        return ByteSize.readable(bytesRead / seconds()) + "/s";
    }

    private double seconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
