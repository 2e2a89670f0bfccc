package dev.weft.bench;

import dev.weft.harness.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringJoiner;

/** Writes {@code system.trace} in the Trace Event format, which Perfetto opens. Each node is a process. */
final class Trace {
    private static final String EVENTS = """
            WITH t AS (
                SELECT *, dense_rank() OVER (ORDER BY node) AS pid, start_micros - min(start_micros) OVER () AS ts
                FROM system.trace WHERE job_id = (SELECT max(job_id) FROM system.jobs WHERE model = '%s'))
            SELECT json_object('ph': 'X', 'name': activity || if(deferred, ' (deferred)', ''), 'pid': pid,
                'tid': 1000 * pid + thread + 2, 'ts': ts, 'dur': micros,
                'args': json_object('iteration': iteration, 'row': first_row, 'peer': peer, 'transfer': transfer, 'bytes': bytes ABSENT ON NULL) FORMAT JSON) FROM t
            UNION ALL
            SELECT json_object('ph': 'M', 'name': 'process_name', 'pid': pid,
                'args': json_object('name': node) FORMAT JSON) FROM t GROUP BY pid, node
            UNION ALL
            SELECT json_object('ph': 'M', 'name': 'thread_name', 'pid': pid, 'tid': 1000 * pid + thread + 2,
                'args': json_object('name': CASE thread WHEN -2 THEN 'links' WHEN -1 THEN 'feed' ELSE 'compute' END) FORMAT JSON) FROM t GROUP BY pid, thread""";

    private Trace() {}

    static void write(Sql sql, String model, Path file) {
        StringJoiner events = new StringJoiner(",\n", "[\n", "\n]\n");
        sql.column(EVENTS.formatted(model)).forEach(event -> events.add(event.toString()));
        try {
            Files.writeString(file, events.toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
