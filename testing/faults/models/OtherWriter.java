import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Files;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericAppenderFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.eclipse.jetty.ee11.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/**
 * Another engine, made of Iceberg's own library: it serves a REST catalog, and changes that catalog's tables as the lines of its input
 * say. Its arguments are a port, and the catalog's properties as name=value.
 */
final class OtherWriter {
    private static final Schema SCHEMA = new Schema(
            NestedField.required(1, "id", Types.LongType.get()),
            NestedField.optional(2, "x", Types.FloatType.get()),
            NestedField.optional(3, "site", Types.IntegerType.get()),
            NestedField.optional(4, "carrier", Types.StringType.get()),
            NestedField.optional(5, "v", Types.ListType.ofOptional(8, Types.FloatType.get())),
            NestedField.optional(6, "z", Types.DoubleType.get()),
            NestedField.optional(7, "late", Types.BooleanType.get()));

    public static void main(String[] arguments) throws Exception {
        Map<String, String> properties = new HashMap<>();
        for (String property : List.of(arguments).subList(1, arguments.length)) {
            properties.put(property.split("=", 2)[0], property.split("=", 2)[1]);
        }
        Catalog catalog = CatalogUtil.buildIcebergCatalog("central", properties, null);
        ((SupportsNamespaces) catalog).createNamespace(Namespace.of("main"));
        var server = new Server(new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0])));
        var context = new ServletContextHandler();
        context.addServlet(new RESTCatalogServlet(new RESTCatalogAdapter(catalog)), "/*");
        server.setHandler(context);

        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            List<String> words = List.of(line.split(" "));
            switch (words.getFirst()) {
                case "serve" -> server.start();
                case "refuse" -> server.stop();
                case "create" ->
                    catalog.buildTable(TableIdentifier.of("main", words.get(1)), SCHEMA)
                            .withProperty("format-version", words.get(2))
                            .create();
                case "rename-table" ->
                    catalog.renameTable(
                            TableIdentifier.of("main", words.get(1)), TableIdentifier.of("main", words.get(2)));
                case "sample" ->
                    new Sample(catalog, TableIdentifier.of("main", words.get(1)), FileFormat.fromString(words.get(2)))
                            .write(words.get(3), words.subList(4, words.size()));
                default ->
                    change(
                            catalog.loadTable(TableIdentifier.of("main", words.get(1))),
                            words.getFirst(),
                            words.subList(2, words.size()));
            }
            System.out.println("done");
        }
        server.stop();
    }

    private static void change(Table table, String verb, List<String> words) throws IOException {
        String first = words.getFirst();
        String last = words.getLast();
        switch (verb) {
            case "append" -> append(table, Long.parseLong(first), Long.parseLong(last));
            case "delete-every" -> deleteEvery(table, Integer.parseInt(first));
            case "mask-every" -> maskEvery(table, Integer.parseInt(first));
            case "delete-like" -> deleteLike(table, first, words.subList(1, words.size()));
            case "add" -> table.updateSchema().addColumn(first, Types.fromPrimitiveString(last)).commit();
            case "add-default" ->
                table.updateSchema()
                        .addColumn(first, Types.DoubleType.get(), Literal.of(Double.parseDouble(last)))
                        .commit();
            case "drop" -> table.updateSchema().deleteColumn(first).commit();
            case "rename" -> table.updateSchema().renameColumn(first, last).commit();
            case "widen" -> table.updateSchema().updateColumn(first, Types.fromPrimitiveString(last)).commit();
            case "move-first" -> table.updateSchema().moveFirst(first).commit();
            case "partition" -> table.updateSpec().addField(first).commit();
            case "keep-last" ->
                table.expireSnapshots()
                        .expireOlderThan(Long.MAX_VALUE)
                        .retainLast(Integer.parseInt(first))
                        .commit();
            case "tag" -> table.manageSnapshots().createTag(first, Long.parseLong(last)).commit();
            case "add-again" -> {
                var again = table.newAppend();
                table.snapshot(Long.parseLong(first)).addedDataFiles(table.io()).forEach(again::appendFile);
                again.commit();
            }
            case "print" -> {
                try (var rows = IcebergGenerics.read(table).build()) {
                    rows.forEach(row -> System.out.println(words.stream().map(row::getField).toList()));
                }
            }
            case "copy" -> copy(table, new File(first));
            default -> throw new IllegalArgumentException(verb);
        }
    }

    private static void append(Table table, long from, long to) throws IOException {
        var writers = new GenericAppenderFactory(table.schema(), table.spec());
        Map<PartitionKey, DataWriter<Record>> partitions = new HashMap<>();
        for (long id = from; id < to; id++) {
            Record row = rowOf(table.schema(), id);
            var key = new PartitionKey(table.spec(), table.schema());
            key.partition(row);
            partitions
                    .computeIfAbsent(
                            key,
                            _ -> writers.newDataWriter(
                                    files(table, FileFormat.PARQUET).newOutputFile(), FileFormat.PARQUET, key))
                    .write(row);
        }
        RowDelta delta = table.newRowDelta();
        for (DataWriter<Record> writer : partitions.values()) {
            writer.close();
            delta.addRows(writer.toDataFile());
        }
        delta.commit();
    }

    /** Writes files of positions, as format 2 has them. */
    private static void deleteEvery(Table table, int step) throws IOException {
        RowDelta delta = table.newRowDelta();
        for (FileScanTask task : table.newScan().planFiles()) {
            var writer = new GenericAppenderFactory(table.schema(), task.spec())
                    .newPosDeleteWriter(
                            files(table, FileFormat.PARQUET).newOutputFile(), FileFormat.PARQUET, task.partition());
            for (long position = 0; position < task.file().recordCount(); position += step) {
                writer.write(PositionDelete.<Record>create().set(task.file().location(), position));
            }
            writer.close();
            delta.addDeletes(writer.toDeleteFile());
        }
        delta.commit();
    }

    /** Writes deletion vectors, as format 3 has them. */
    private static void maskEvery(Table table, int step) throws IOException {
        var writer = new BaseDVFileWriter(files(table, FileFormat.PUFFIN), _ -> null);
        for (FileScanTask task : table.newScan().planFiles()) {
            for (long position = 0; position < task.file().recordCount(); position += step) {
                writer.delete(task.file().location(), position, task.spec(), task.partition());
            }
        }
        writer.close();
        RowDelta delta = table.newRowDelta();
        writer.result().deleteFiles().forEach(delta::addDeletes);
        delta.commit();
    }

    /** Writes a file of equality deletes, for all rows that agree in the column with a row of one of these ids. */
    private static void deleteLike(Table table, String column, List<String> ids) throws IOException {
        Schema key = table.schema().select(column);
        int[] fields = {key.findField(column).fieldId()};
        var writer = new GenericAppenderFactory(table.schema(), table.specs().get(0), fields, key)
                .newEqDeleteWriter(files(table, FileFormat.PARQUET).newOutputFile(), FileFormat.PARQUET, null);
        ids.forEach(id -> writer.write(rowOf(key, Long.parseLong(id))));
        writer.close();
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
    }

    /** Writes the rows that Iceberg's own reader sees to one plain file. */
    private static void copy(Table table, File file) throws IOException {
        try (var rows = IcebergGenerics.read(table).project(table.schema()).build();
                var out = new GenericAppenderFactory(table.schema())
                        .newAppender(Files.localOutput(file), FileFormat.PARQUET)) {
            out.addAll(rows);
        }
    }

    private static OutputFileFactory files(Table table, FileFormat format) {
        return OutputFileFactory.builderFor(table, 0, 0).format(format).build();
    }

    private static Record rowOf(Schema schema, long id) {
        Record row = GenericRecord.create(schema);
        for (NestedField column : schema.columns()) {
            double wave = Math.sin((double) id * column.fieldId());
            row.setField(
                    column.name(),
                    switch (column.type().typeId()) {
                        case LONG -> column.fieldId() == 1 ? id : id % 7;
                        case INTEGER -> (int) (id % 7);
                        case FLOAT -> (float) wave;
                        case DOUBLE -> id % 19 == 0 ? null : wave;
                        case STRING -> "carrier " + id % 5;
                        case LIST -> List.of((float) wave, (float) (id % 3));
                        default -> Math.sin(2.0 * id) > 0.2;
                    });
        }
        return row;
    }
}
