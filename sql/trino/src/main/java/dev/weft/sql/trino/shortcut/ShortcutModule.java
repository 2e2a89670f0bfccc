package dev.weft.sql.trino.shortcut;

import static io.airlift.jaxrs.JaxrsBinder.jaxrsBinder;

import com.google.inject.Binder;
import com.google.inject.Module;
import com.google.inject.Singleton;
import com.google.inject.multibindings.Multibinder;
import dev.weft.sql.trino.admission.Bypass;
import dev.weft.sql.trino.shortcut.direct.KeptPlans;
import dev.weft.sql.trino.shortcut.share.SharedAnswers;
import dev.weft.sql.trino.shortcut.statement.BriefWork;
import dev.weft.sql.trino.shortcut.statement.Drafts;
import dev.weft.sql.trino.shortcut.statement.HeldAnswers;
import jakarta.servlet.Filter;
import java.util.List;

/** The shortcuts of one gateway. */
public final class ShortcutModule implements Module {
    @Override
    public void configure(Binder binder) {
        for (Class<?> part : List.of(
                Drafts.class,
                BriefWork.class,
                HeldAnswers.class,
                KeptPlans.class,
                SharedAnswers.class,
                AnsweredStatements.class,
                Shortcuts.class)) {
            binder.bind(part).in(Singleton.class);
        }
        Multibinder.newSetBinder(binder, Filter.class)
                .addBinding()
                .to(FamiliarRequests.class)
                .in(Singleton.class);
        binder.bind(Bypass.class).to(Shortcuts.class);
        jaxrsBinder(binder).bind(ShortcutReplies.class);
    }
}
