package dev.weft.sql.trino.shortcut.direct;

import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.trino.shortcut.statement.Answer;
import io.trino.Session;
import io.trino.spi.Page;
import io.trino.spi.connector.ConnectorSession;
import io.trino.sql.ir.Constant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One statement's run of a kept plan. */
final class ShortRun {
    private static final long BYTES_MAX = 1 << 20;

    final Session session;
    final ConnectorSession connectorSession;
    final ConnectorScope scope;
    final List<Constant> slots;
    Answer.Effort effort = Answer.Effort.NONE;

    /** A part of a kept plan. Many runs may use it at once. */
    interface Step {
        void produce(ShortRun run, Consumer<Page> out);
    }

    /** Ends a run that turns out to be more than a lookup. */
    static final class TooMuch extends RuntimeException {
        TooMuch() {
            super("The statement needs a query", null, false, false);
        }
    }

    ShortRun(Session session, ConnectorScope scope, List<Constant> slots) {
        this.session = session;
        this.connectorSession = session.toConnectorSession();
        this.scope = scope;
        this.slots = slots;
    }

    /** All the rows of a step, which must be few. */
    List<Page> collect(Step step, int rowsMax) {
        List<Page> pages = new ArrayList<>();
        step.produce(this, page -> {
            page.compact();
            pages.add(page);
            if (pages.stream().mapToInt(Page::getPositionCount).sum() > rowsMax
                    || pages.stream().mapToLong(Page::getRetainedSizeInBytes).sum() > BYTES_MAX) {
                throw new TooMuch();
            }
        });
        return pages;
    }
}
