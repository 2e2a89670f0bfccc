package dev.weft.language.compile;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Whole programs, written by hand. */
final class Examples {
    /** The network of the reference documentation. It has two features. */
    static final String TINY = """
                w[0][l:1...3] AS (SELECT r, c, m FROM TABLE(random_blocks(
                                    ARRAY[2, 64, 64][l], ARRAY[64, 64, 1][l], stream => l, scale => 0.1))),

                a[i:1...][0]       AS (SELECT r, c, m FROM features[i]),
                z[i:1...][l:1...3] AS (SELECT a.r, w.c, sum(matmul(a.m, w.m)) AS m                        -- forward
                                       FROM a[i][l-1] a JOIN w[i-1][l] w ON a.c = w.r GROUP BY a.r, w.c),
                a[i:1...][l:1...2] AS (SELECT r, c, relu(m) AS m FROM z[i][l]),

                cost[i:1...]       AS (SELECT sum(pow(norm(z.m - y.m), 2)) / 512 FROM z[i][3] z JOIN labels[i] y USING (r, c)),

                e[i:1...][3]       AS (SELECT r, c, (z.m - y.m) / 256 AS m FROM z[i][3] z JOIN labels[i] y USING (r, c)),
                b[i:1...][l:1...2] AS (SELECT e.r, w.r AS c, sum(matmul(e.m, transpose(w.m))) AS m        -- backward
                                       FROM e[i][l+1] e JOIN w[i-1][l+1] w ON e.c = w.c GROUP BY e.r, w.r),
                e[i:1...][l:1...2] AS (SELECT r, c, b.m * step(z.m) AS m FROM b[i][l] b JOIN z[i][l] z USING (r, c)),

                g[i:1...][l:1...3] AS (SELECT a.c AS r, e.c, sum(matmul(transpose(a.m), e.m)) AS m
                                       FROM a[i][l-1] a JOIN e[i][l] e ON a.r = e.r GROUP BY a.c, e.c),
                w[i:1...][l:1...3] AS (SELECT r, c, w.m - 0.01 * g.m AS m                                 -- update
                                       FROM w[i-1][l] w JOIN g[i][l] g USING (r, c))
            LOSS cost[i] PREDICT z[i][3];
            """;

    private Examples() {}

    /** The recursive part of a script in {@code examples}. */
    static String named(String name) {
        try {
            String script = Files.readString(Path.of("..", "..", "examples", name + ".sql"));
            int start = script.indexOf("USING RECURSIVE") + "USING RECURSIVE".length();
            return script.substring(start, script.indexOf(";\n\nTRAIN"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
