package dev.weft.sql.engine;

import io.trino.plugin.base.security.DefaultSystemAccessControl;
import io.trino.spi.security.AccessDeniedException;
import io.trino.spi.security.SystemSecurityContext;

/** Allows what Trino does by default, except changing the set of catalogs, which gateways would not agree on. */
final class FixedCatalogs extends DefaultSystemAccessControl {
    @Override
    public void checkCanCreateCatalog(SystemSecurityContext context, String catalog) {
        AccessDeniedException.denyCreateCatalog(catalog);
    }

    @Override
    public void checkCanDropCatalog(SystemSecurityContext context, String catalog) {
        AccessDeniedException.denyDropCatalog(catalog);
    }
}
