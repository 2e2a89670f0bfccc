package dev.weft.sql.engine.command;

import com.google.inject.Provider;
import dev.weft.algebra.syntax.Predictions;
import dev.weft.sql.engine.heap.HeapGuard;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.Statement;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns the extensions' statements into ordinary SQL before Trino's grammar sees them. */
public final class Dialect extends SqlParser {
    private static final Pattern PREPARE = Pattern.compile("(?i)\\s*+PREPARE\\s++(\\w++|\"[^\"]*+\")\\s++FROM\\s");

    private final Commands commands;
    private final Provider<HeapGuard> heap;

    public Dialect(Commands commands, Provider<HeapGuard> heap) {
        super(Predictions::install);
        this.heap = heap;
        this.commands = commands;
    }

    @Override
    public Statement createStatement(String sql) {
        return super.createStatement(translate(sql));
    }

    @Override
    public Statement createStatement(String sql, NodeLocation location) {
        return super.createStatement(translate(sql), location);
    }

    private String translate(String sql) {
        // A view is parsed for each use, and views of views can have millions of uses.
        heap.get().check();
        Matcher prepare = PREPARE.matcher(sql);
        int start = prepare.lookingAt() ? prepare.end() : 0;
        return commands.asCall(sql.substring(start))
                .map(translated -> sql.substring(0, start) + translated)
                .orElse(sql);
    }
}
