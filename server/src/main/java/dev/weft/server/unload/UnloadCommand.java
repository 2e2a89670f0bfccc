package dev.weft.server.unload;

import static java.util.stream.Collectors.joining;

import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayLost;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.LocalPaths;
import dev.weft.server.cli.OutputFile;
import dev.weft.server.cli.ProgressBar;
import dev.weft.server.cli.Quoting;
import dev.weft.sql.io.unload.FileFormat;
import dev.weft.sql.io.unload.Fragment;
import dev.weft.sql.io.unload.UnmarkedTexts;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "unload", description = "Writes a table or a query's rows to a Parquet, CSV or JSON Lines file.")
public final class UnloadCommand implements Callable<Integer> {
    private static final int BUFFER_BYTES = 1 << 16;

    @Mixin
    private GatewayOptions server;

    @Parameters(
            arity = "1..2",
            paramLabel = "[TABLE] FILE",
            hideParamSyntax = true,
            description = "FILE ends in .parquet, .csv or .jsonl, perhaps with .gz, or is - for standard output.")
    private List<String> words;

    @Option(names = "--query", paramLabel = "SQL", description = "Writes this query's rows, in place of a table's.")
    private String query;

    @Option(names = "--format", description = "parquet, csv or jsonl. Default: by the file's name, and csv for -.")
    private FileFormat format;

    /** The file appears whole or not at all. */
    @Override
    public Integer call() throws IOException, SQLException {
        if (words.size() != (query == null ? 2 : 1)) {
            throw new CommandException("give a table or a --query, and then the file");
        }
        String name = words.getLast();
        if (format == null) {
            format = name.equals("-") ? FileFormat.CSV : formatOf(name);
        }
        if (name.equals("-")) {
            server.once(
                    gateway -> unload(gateway, new FileOutputStream(FileDescriptor.out)), () -> OutputFile.INCOMPLETE);
            return 0;
        }
        Path file = LocalPaths.parse(name);
        var output = new OutputFile(file);
        long rows = output.fetch(
                server,
                (gateway, out) ->
                        unload(gateway, name.endsWith(".gz") ? new GZIPOutputStream(out, BUFFER_BYTES) : out));
        if (!output.isStream()) {
            System.out.printf(
                    Locale.ROOT, "Wrote %,d rows to %s (%s).%n", rows, file, ByteSize.readable(Files.size(file)));
        }
        return 0;
    }

    private long unload(Gateway gateway, OutputStream out) throws IOException, InterruptedException {
        var buffered = new BufferedOutputStream(out, BUFFER_BYTES);
        PieceJoiner file = format == FileFormat.PARQUET
                ? new ParquetJoiner(buffered)
                : new TextJoiner(buffered, format == FileFormat.CSV);
        Set<String> zonesLost = new LinkedHashSet<>();
        Map<String, Long> unmarkedTexts = new HashMap<>();
        long rows = 0;
        try (var results = new ResultStream(gateway, sql(), format);
                var pieces = new Pieces(Runtime.getRuntime().maxMemory() / 3);
                var bar = new ProgressBar()) {
            Fragment fragment = results.nextFragment();
            if (fragment == null) {
                throw new CommandException("the query must return columns");
            }
            for (; fragment != null; fragment = results.nextFragment()) {
                Optional<byte[]> piece = pieces.add(fragment);
                if (piece.isPresent()) {
                    file.add(piece.get());
                    rows += fragment.rows();
                    zonesLost.addAll(fragment.zonesLost());
                    fragment.unmarkedTexts()
                            .forEach((column, guesses) -> unmarkedTexts.merge(column, guesses, (a, b) -> a & b));
                    bar.show(String.format(Locale.ROOT, "%,d rows", rows));
                }
            }
            if (!pieces.areAllWhole()) {
                throw GatewayLost.midway("a part of the result is missing", null);
            }
            UnmarkedTexts.refusal(unmarkedTexts).ifPresent(reason -> {
                throw new CommandException(reason);
            });
            file.finish();
            results.warnings().forEach(warning -> System.err.println("Warning: " + warning));
        }
        if (!zonesLost.isEmpty()) {
            System.err.println("Parquet cannot keep time zones, so the same instants were written in UTC for: "
                    + String.join(", ", zonesLost) + ". CSV and JSON Lines keep the zones.");
        }
        return rows;
    }

    private String sql() {
        return query != null
                ? query.strip().replaceFirst(";$", "")
                : Stream.of(words.getFirst().split("\\.", -1))
                        .map(Quoting::identifier)
                        .collect(joining(".", "SELECT * FROM ", ""));
    }

    private static FileFormat formatOf(String name) {
        String plain = name.toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
        return Stream.of(FileFormat.values())
                .filter(format -> plain.endsWith("." + format.name().toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        "the file's name must end in .parquet, .csv or .jsonl, unless you give a --format"));
    }
}
