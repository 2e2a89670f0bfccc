package dev.weft.server.shell;

import dev.weft.server.cli.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.Size;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** The interactive loop: editing over several lines, history, completion, and Ctrl-C to cancel. */
public final class Shell {
    private static final Pattern HOLDS_A_SECRET = Pattern.compile("(?i)\\b(CREATE|ALTER|REPLACE)\\s+(USER|CATALOG)\\b");
    private static final Pattern OWN_COMMAND = Pattern.compile(
            "\\s*(quit|exit|help|format\\s+(aligned|vertical|csv|json)|pager\\s+(on|off))\\s*;?\\s*",
            Pattern.CASE_INSENSITIVE);
    private static final String HELP = """
            End a statement with a semicolon. Tab completes, Ctrl-R searches the history, Ctrl-C cancels.
              SHOW TABLES;  SHOW MODELS;  DESCRIBE name;   look around
              format aligned | vertical | csv | json       how rows are printed
              pager on | off                               whether long results go through less
              quit                                         leave (or Ctrl-D)
            """;

    /** The size that is assumed for a terminal that does not report one, such as that of a container. */
    private static final Size USUAL_SIZE = Size.of(80, 24);

    /**
     * A command that the shell's caller adds to it.
     *
     * @param usage a word, followed by {@code N} if it takes a number
     */
    public record Extra(String usage, String help, Action action) {
        public interface Action {
            void run(int number) throws IOException, InterruptedException, SQLException;
        }

        private Matcher matcher(String input) {
            return Pattern.compile("(?i)\\s*" + usage.replace(" N", "\\s+(\\d{1,9})") + "\\s*;?\\s*")
                    .matcher(input);
        }

        /** Runs this command if the input is it, and tells whether it was. */
        private boolean act(String input) {
            Matcher command = matcher(input);
            if (!command.matches()) {
                return false;
            }
            try {
                action.run(command.groupCount() == 0 ? 0 : Integer.parseInt(command.group(1)));
            } catch (IOException | InterruptedException | SQLException | CommandException e) {
                System.err.println(CommandException.describe(e));
            }
            return true;
        }

        @Override
        public String toString() {
            return "  %-8s %s".formatted(usage, help);
        }
    }

    private Shell() {}

    public static void run(ShellSession session) throws IOException, SQLException {
        run(session, List.of());
    }

    public static void run(ShellSession session, List<Extra> extras) throws IOException, SQLException {
        try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
            if (terminal.getSize().getColumns() == 0) {
                terminal.setSize(USUAL_SIZE);
            }
            session.pageOn(Optional.of(terminal));
            var completions = new Completions(session.gateway());
            LineReader reader = reader(terminal, completions, extras);
            terminal.handle(Terminal.Signal.INT, _ -> session.cancel());
            System.err.println("Connected to " + session.gateway().uri() + ". Type help for help.");
            for (boolean more = true; more; completions.forgetNames()) {
                try {
                    more = act(reader.readLine("weft:" + session.schema() + "> "), session, terminal, extras);
                } catch (UserInterruptException _) {
                    // Ctrl-C while typing drops the text.
                } catch (EndOfFileException _) {
                    more = false;
                }
            }
        }
    }

    /** Runs what the user typed, and tells whether the shell should go on. */
    private static boolean act(String input, ShellSession session, Terminal terminal, List<Extra> extras)
            throws IOException {
        if (extras.stream().anyMatch(extra -> extra.act(input))) {
            return true;
        }
        var command = OWN_COMMAND.matcher(input);
        if (!command.matches()) {
            session.run(input, "");
        } else if (command.group(2) != null) {
            session.format(OutputFormat.valueOf(command.group(2).toUpperCase(Locale.ROOT)));
        } else if (command.group(3) != null) {
            session.pageOn(Optional.of(terminal).filter(_ -> command.group(3).equalsIgnoreCase("on")));
        } else if (command.group(1).equalsIgnoreCase("help")) {
            System.err.println(HELP);
            extras.forEach(System.err::println);
        } else {
            return false;
        }
        return true;
    }

    private static LineReader reader(Terminal terminal, Completions completions, List<Extra> extras) {
        String history =
                System.getenv().getOrDefault("WEFT_HISTORY", System.getProperty("user.home") + "/.weft_history");
        return LineReaderBuilder.builder()
                .terminal(terminal)
                .parser(new UntilSemicolon(extras))
                .completer(completions)
                .history(new DefaultHistory() {
                    @Override
                    public void add(Instant time, String line) {
                        if (!HOLDS_A_SECRET.matcher(line).find()) {
                            super.add(time, line);
                        }
                    }
                })
                .variable(LineReader.HISTORY_FILE, Path.of(history))
                .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P -> ")
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .build();
    }

    /** Keeps Enter from ending the input until the last statement is finished. */
    private static final class UntilSemicolon extends DefaultParser {
        private final List<Extra> extras;

        UntilSemicolon(List<Extra> extras) {
            this.extras = extras;
            setEscapeChars(null);
        }

        @Override
        public ParsedLine parse(String line, int cursor, ParseContext context) {
            if (context == ParseContext.ACCEPT_LINE
                    && !OWN_COMMAND.matcher(line).matches()
                    && extras.stream().noneMatch(extra -> extra.matcher(line).matches())
                    && !StatementSplitter.split(line).unfinished().isEmpty()) {
                throw new EOFError(-1, -1, "unfinished statement");
            }
            return super.parse(line, cursor, context);
        }

        @Override
        public boolean isDelimiterChar(CharSequence buffer, int position) {
            char c = buffer.charAt(position);
            return !Character.isLetterOrDigit(c) && c != '_' && c != '.';
        }
    }
}
