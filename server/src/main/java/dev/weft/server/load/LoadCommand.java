package dev.weft.server.load;

import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.ProgressBar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "load", description = "Loads CSV or Parquet files, all or nothing. Creates the table if it is new.")
public final class LoadCommand implements Callable<Integer> {
    @Mixin
    private GatewayOptions server;

    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Parquet, or CSV with a header (also .gz).")
    private List<Path> files;

    @Mixin
    private CsvOptions csv;

    private final long startNanos = System.nanoTime();
    private long bytesRead;
    private volatile boolean committing;

    @Override
    public Integer call() throws IOException, SQLException {
        long totalBytes = totalBytes();
        InputFiles source = source();
        String outcome = server.once(
                gateway -> load(gateway, source, totalBytes),
                () -> committing
                        ? "All rows or none were loaded: look at the table before trying again"
                        : "Nothing was loaded");
        System.out.printf(
                Locale.ROOT,
                "%s (%s in %.1f s, %s/s).%n",
                outcome,
                ByteSize.readable(bytesRead),
                seconds(),
                ByteSize.readable(bytesRead / seconds()));
        return 0;
    }

    private String load(Gateway gateway, InputFiles source, long totalBytes) throws IOException, SQLException {
        try (Connection connection = gateway.connect();
                var bar = new ProgressBar();
                var uploadClient = new UploadClient(gateway)) {
            var statements = new StatementRunner(connection, bar);
            TargetTable target = TargetTable.find(table, gateway.schema(), statements);
            target.checkHas(source.columns());
            source.send(uploadClient, bytes -> {
                bytesRead += bytes;
                bar.show(
                        (double) bytesRead / totalBytes, "sending, " + ByteSize.readable(bytesRead / seconds()) + "/s");
            });
            uploadClient.finish();
            String statement = target.statement(source, uploadClient, statements);
            committing = true;
            long rows = statements.update("writing the table", statement);
            return String.format(
                    Locale.ROOT, "Loaded %,d rows into %s%s", rows, target.isNew() ? "the new table " : "", table);
        }
    }

    private long totalBytes() throws IOException {
        long bytes = 0;
        for (Path file : files) {
            bytes += Files.size(file);
        }
        return bytes;
    }

    private InputFiles source() throws IOException {
        boolean parquet = ParquetFiles.isParquet(files.getFirst());
        for (Path file : files) {
            if (ParquetFiles.isParquet(file) != parquet) {
                throw new CommandException("one load cannot mix CSV and Parquet: " + files.getFirst() + ", " + file);
            }
        }
        InputFiles source = parquet ? new ParquetFiles(files) : new CsvFiles(files, csv);
        for (Path file : files) {
            Partitions.checkStandsAlone(file, source.columns());
        }
        return source;
    }

    private double seconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
